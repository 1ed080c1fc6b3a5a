/** @import { Room } from "../model/room.js" */
import { createLocationContent, fetchPosition } from "../model/location.js";
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Button, Field, Form, SymbolButton } from "./controls.js";
import { showDialog } from "./dialog.js";
import { h, useState } from "./preact.js";

/** @param {{room: Room}} props */
export function LocationButton({ room }) {
  const action = () =>
    showDialog({ closeLabel: "cancel", renderContent: (closeDialog) => h(LocationForm, { room, closeDialog }) });
  return h(SymbolButton, { label: "shareLocation", symbol: "📍", action });
}

/** @param {{room: Room, closeDialog: () => void}} props */
function LocationForm({ room, closeDialog }) {
  const [position, setPosition] = useState(/** @type {{text: string, accuracyMeters?: number}} */ ({ text: "" }));
  const { text, accuracyMeters } = position;
  const loadPosition = async () => {
    const measured = await fetchPosition();
    // A late result must not replace what the user has typed meanwhile.
    setPosition((current) => (current === position ? measured : current));
  };
  /** @param {Record<string, string>} fields */
  const sendLocation = ({ description }) => {
    const content = createLocationContent(text, description, accuracyMeters);
    store.outbox.addMessage(room.id, content.body, { attachment: content });
    room.timeline.jumpToEvent("");
    closeDialog();
  };
  /** @param {{currentTarget: HTMLInputElement}} event */
  const handleInput = ({ currentTarget }) => setPosition({ text: currentTarget.value });
  return h(
    Form,
    { label: "send", action: sendLocation, keepsValues: true },
    h("h3", { id: "question" }, getText("shareLocation")),
    isSecureContext
      ? h(Button, { label: "useOwnPosition", action: loadPosition })
      : h("p", { class: "detail" }, getText("positionNeedsHttps")),
    h(Field, {
      label: "coordinates",
      name: "coordinates",
      dir: "ltr",
      required: true,
      value: text,
      onInput: handleInput,
    }),
    accuracyMeters ? h("p", { class: "detail" }, getText("accuracy", { count: accuracyMeters })) : null,
    h(Field, { label: "locationDescription", name: "description", autocapitalize: "sentences" }),
  );
}
