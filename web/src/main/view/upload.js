/** @import { Room } from "../model/room.js" */
/** @import { Upload } from "../model/uploads.js" */
import { ApiError } from "../model/api.js";
import { notifyChange } from "../model/changes.js";
import { CAN_RECORD, Recording } from "../model/recording.js";
import { store } from "../model/store.js";
import { FileSizeError } from "../model/uploads.js";
import { formatByteCount, getText } from "../text/translate.js";
import { Button, ErrorText, SymbolButton } from "./controls.js";
import { Fragment, h, useRef } from "./preact.js";
import { getRoomTitle } from "./room-list.js";

/**
 * @param {Room} room
 * @param {File} file
 * @param {number} [voiceMillis]
 */
function sendFile(room, file, voiceMillis) {
  store.uploads.addUpload(room.id, file, voiceMillis);
  room.timeline.jumpToEvent("");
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

/** @param {{room: Room}} props */
export function RecordButton({ room }) {
  const startRecording = () => {
    store.recording = new Recording(room.id);
    notifyChange();
  };
  return (
    CAN_RECORD && !store.recording && h(SymbolButton, { label: "recordVoiceNote", symbol: "●", action: startRecording })
  );
}

/**
 * Stays on the screen in every tab and room for as long as the microphone is in use.
 * @param {{recording: Recording}} props
 */
export function VoiceRecorder({ recording }) {
  const room = store.rooms.get(recording.roomId);
  const sendRecording = async () => {
    const { file, durationMillis } = await recording.finishRecording();
    if (room) sendFile(room, file, durationMillis);
    store.discardRecording();
  };
  return h(
    "div",
    { id: "recorder" },
    h(
      "p",
      { role: "status" },
      getText(recording.status),
      " ",
      room && room !== store.getOpenRoom() && h("bdi", null, getRoomTitle(room)),
    ),
    h(Button, { label: "cancel", action: () => store.discardRecording() }),
    room && recording.status === "recording" && h(Button, { label: "send", class: "primary", action: sendRecording }),
  );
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
  if (error instanceof ApiError && error.status === 413) text = getText("fileTooLargeToSend");
  if (error instanceof ApiError && error.body.errcode === "ORG.DUNMORE.WEFT_QUOTA_EXCEEDED")
    text = getText("quotaExceeded");
  return text ? h("p", { class: "note error", role: "alert" }, text) : h(ErrorText, { error });
}
