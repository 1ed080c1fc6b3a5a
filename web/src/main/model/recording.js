import { notifyChange } from "./changes.js";

/** Speech is clear at this rate, and a minute takes 120 kB. */
const VOICE_BITS_PER_SECOND = 16_000;

/** Browsers offer the microphone only over HTTPS. */
export const CAN_RECORD = Boolean(navigator.mediaDevices && globalThis.MediaRecorder);

/** A voice note that is being recorded. It continues while the user looks at other tabs or rooms. */
export class Recording {
  /** @type {"allowMicrophone" | "recording" | "noMicrophone"} also the key of the text that describes it */
  status = "allowMicrophone";
  #microphone = navigator.mediaDevices.getUserMedia({ audio: true });
  /** @type {MediaRecorder | undefined} */
  #recorder;
  /** @type {Promise<BlobEvent> | undefined} */
  #result;
  #startMillis = 0;

  /** @param {string} roomId */
  constructor(roomId) {
    this.roomId = roomId;
    void this.#startRecorder();
  }

  /** Ends the recording, and returns it. The status must be "recording". */
  async finishRecording() {
    this.#recorder?.stop();
    void this.releaseMicrophone();
    const { data, timeStamp } = /** @type {BlobEvent} */ (await this.#result);
    const name = `voice-note.${/ogg|mp4/.exec(data.type)?.[0] ?? "webm"}`;
    return {
      file: new File([data], name, { type: data.type }),
      durationMillis: Math.round(timeStamp - this.#startMillis),
    };
  }

  async releaseMicrophone() {
    const stream = await this.#microphone.catch(() => undefined);
    for (const track of stream?.getTracks() ?? []) track.stop();
  }

  async #startRecorder() {
    try {
      const recorder = new MediaRecorder(await this.#microphone, { audioBitsPerSecond: VOICE_BITS_PER_SECOND });
      this.#recorder = recorder;
      this.#result = new Promise((resolve) => recorder.addEventListener("dataavailable", resolve));
      this.#startMillis = performance.now();
      recorder.start();
      this.status = "recording";
    } catch {
      this.status = "noMicrophone";
    }
    notifyChange();
  }
}
