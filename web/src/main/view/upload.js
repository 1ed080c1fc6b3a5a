/** @import { Room } from "../model/room.js" */
/** @import { Upload } from "../model/uploads.js" */
import { ApiError } from "../model/api.js";
import { store } from "../model/store.js";
import { FileSizeError } from "../model/uploads.js";
import { formatByteCount, getText } from "../text/translate.js";
import { Button, ErrorText } from "./controls.js";
import { Fragment, h, useEffect, useRef, useState } from "./preact.js";

/** Speech is clear at this rate, and a minute takes 120 kB. */
const VOICE_BITS_PER_SECOND = 16_000;

/** Browsers offer the microphone only over HTTPS. */
export const CAN_RECORD = Boolean(navigator.mediaDevices && globalThis.MediaRecorder);

/**
 * @param {Room} room
 * @param {File} file
 * @param {number} [voiceMillis]
 */
function sendFile(room, file, voiceMillis) {
  store.uploads.addUpload(room.id, file, voiceMillis);
  store.handleOwnMessage(room);
}

/** @param {{label: import("../text/translate.js").TextKey, symbol: string, action: () => void}} props */
export function SymbolButton({ label, symbol, action }) {
  return h("button", { type: "button", "aria-label": getText(label), title: getText(label), onClick: action }, symbol);
}

/** @param {{room: Room}} props */
export function AttachButton({ room }) {
  const input = useRef(/** @type {HTMLInputElement | null} */ (null));
  const sendFiles = () => {
    if (!input.current) return;
    for (const file of input.current.files ?? []) sendFile(room, file);
    input.current.value = "";
  };
  return h(
    Fragment,
    null,
    h("input", { ref: input, type: "file", multiple: true, hidden: true, onChange: sendFiles }),
    h(SymbolButton, { label: "attachFile", symbol: "+", action: () => input.current?.click() }),
  );
}

/**
 * Records from the microphone while it is mounted.
 * @param {{room: Room, closeRecorder: () => void}} props
 */
export function VoiceRecorder({ room, closeRecorder }) {
  const [state, setState] = useState(/** @type {{sendRecording?: () => void, hasFailed?: boolean}} */ ({}));
  useEffect(() => {
    const microphone = navigator.mediaDevices.getUserMedia({ audio: true });
    microphone
      .then((stream) => setState({ sendRecording: startRecording(room, stream) }))
      .catch(() => setState({ hasFailed: true }));
    return () =>
      microphone.then(
        (stream) => {
          for (const track of stream.getTracks()) track.stop();
        },
        () => {},
      );
  }, [room]);
  const sendAndClose = () => {
    state.sendRecording?.();
    closeRecorder();
  };
  const statusKey = state.sendRecording ? "recording" : state.hasFailed ? "noMicrophone" : "allowMicrophone";
  return h(
    "div",
    { id: "recorder" },
    h("p", { role: "status" }, getText(statusKey)),
    h(Button, { label: "cancel", action: closeRecorder }),
    state.sendRecording && h(Button, { label: "send", class: "primary", action: sendAndClose }),
  );
}

/**
 * Returns a function that ends the recording and sends it.
 * @param {Room} room
 * @param {MediaStream} stream
 */
function startRecording(room, stream) {
  const recorder = new MediaRecorder(stream, { audioBitsPerSecond: VOICE_BITS_PER_SECOND });
  /** @type {Promise<BlobEvent>} */
  const result = new Promise((resolve) => recorder.addEventListener("dataavailable", resolve));
  const startMillis = performance.now();
  recorder.start();
  return async () => {
    recorder.stop();
    const { data, timeStamp } = await result;
    const name = `voice-note.${/ogg|mp4/.exec(data.type)?.[0] ?? "webm"}`;
    sendFile(room, new File([data], name, { type: data.type }), Math.round(timeStamp - startMillis));
  };
}

/** @param {Upload} upload */
export function renderUpload(upload) {
  const { error } = upload;
  return h(
    "li",
    { key: upload.id, class: "message own" },
    h("p", { class: "text", dir: "auto" }, upload.voiceMillis === undefined ? upload.name : getText("voiceNote")),
    error ? renderRefusal(error) : h("progress", { value: upload.sentFraction, "aria-label": getText("sending") }),
    !error && upload.temporaryError && h(ErrorText, { error: upload.temporaryError }),
    h(
      "footer",
      { class: "detail" },
      getText(error ? "notSent" : upload.isRetrying ? "uploadRetrying" : "sending"),
      h(Button, { label: error ? "discard" : "cancel", action: () => store.uploads.removeUpload(upload) }),
    ),
  );
}

/** @param {unknown} error */
function renderRefusal(error) {
  let text = "";
  if (error instanceof FileSizeError) text = getText("fileTooLarge", { size: formatByteCount(error.maxBytes) });
  if (error instanceof ApiError && error.body.errcode === "ORG.DUNMORE.WEFT_QUOTA_EXCEEDED")
    text = getText("quotaExceeded");
  return text ? h("p", { class: "note error", role: "alert" }, text) : h(ErrorText, { error });
}
