/** @import { MediaSource } from "../model/downloads.js" */
/** @import { MatrixEvent } from "../model/events.js" */
/** @import { FileRequest } from "../model/file-requests.js" */
import { fetchThumbnail, findPreviewSource } from "../model/downloads.js";
import { toText } from "../model/events.js";
import { store } from "../model/store.js";
import { formatByteCount, formatDuration, getText } from "../text/translate.js";
import { Button } from "./controls.js";
import { renderFileError, renderProgress } from "./file-status.js";
import { showPhoto } from "./photo.js";
import { h, useEffect, useState } from "./preact.js";
import { useVisibility } from "./visibility.js";

/** Invisible characters could make a name appear to have another extension. */
const INVISIBLE_CHARACTERS = /\p{C}/gu;

/** @type {Map<unknown, string>} */
const PLAYER_TAGS = new Map([
  ["m.audio", "audio"],
  ["m.video", "video"],
]);

/**
 * Fetches the thumbnail of `source`, if there is one, and holds the result as a blob URL while the component is mounted.
 * @param {MediaSource | undefined} source
 */
function useThumbnail(source) {
  const [state, setState] = useState(/** @type {{url?: string, isDelayed?: boolean, error?: unknown}} */ ({}));
  useEffect(() => {
    if (!source) return undefined;
    const controller = new AbortController();
    let url = "";
    fetchThumbnail(source, controller.signal, () => setState({ isDelayed: true }))
      .then((blob) => {
        controller.signal.throwIfAborted();
        url = URL.createObjectURL(blob);
        setState({ url });
      })
      .catch((error) => controller.signal.aborted || setState({ error }));
    return () => {
      controller.abort();
      URL.revokeObjectURL(url);
      setState({});
    };
  }, [JSON.stringify(source)]);
  return state;
}

/** @param {MatrixEvent["content"]} content */
export function getFileName(content) {
  return toText(content.filename) || toText(content.body);
}

/**
 * A message's file. Only a preview is fetched without a click.
 * @param {{eventId: string, source: MediaSource, content: MatrixEvent["content"], request: FileRequest | undefined}} props
 */
export function Attachment({ eventId, source, content, request }) {
  const { size, duration } = content.info ?? {};
  const previewSource = findPreviewSource(content);
  const name = getFileName(content).replace(INVISIBLE_CHARACTERS, "");
  const playerTag = PLAYER_TAGS.get(content.msgtype);
  // A voice note that arrived while its message was not on the screen does not start by itself.
  const [isRequestedHere, setRequestedHere] = useState(false);
  const { url, isDelayed, error } = request ?? {};
  const startRequest = () => {
    setRequestedHere(true);
    void store.fileRequests.startRequest(eventId, source, playerTag ? undefined : name);
  };
  const openPhoto = content.msgtype === "m.image" ? () => showPhoto(eventId, source, name) : undefined;
  return h(
    "div",
    { class: "attachment" },
    previewSource && h(Preview, { source: previewSource, name, openPhoto }),
    h("p", { class: "text", dir: "auto" }, content["org.matrix.msc3245.voice"] ? getText("voiceNote") : name),
    url && playerTag && h(playerTag, { src: url, controls: true, autoplay: isRequestedHere }),
    h(
      "div",
      { class: "controls" },
      Number.isFinite(duration) && h("bdi", { class: "detail" }, formatDuration(duration)),
      Number.isFinite(size) && h("bdi", { class: "detail" }, formatByteCount(size)),
      request && !url && !error && renderProgress(isDelayed),
      openPhoto && h(Button, { label: "viewPhoto", action: openPhoto }),
      url
        ? h("a", { href: url, download: name }, getText("download"))
        : h(Button, {
            label: request ? "cancel" : playerTag ? "play" : "download",
            action: request ? () => store.fileRequests.removeRequest(eventId) : startRequest,
          }),
    ),
    renderFileError(error),
  );
}

/**
 * Has a fixed size, so that the image's arrival does not move the timeline.
 * @param {{source: MediaSource, name: string, openPhoto: (() => void) | undefined}} props
 */
function Preview({ source, name, openPhoto }) {
  const { reference, isVisible } = useVisibility();
  const { url, isDelayed, error } = useThumbnail(isVisible ? source : undefined);
  const placeholder = error ? h("span", { class: "detail" }, getText("noPreview")) : renderProgress(isDelayed);
  const image = h("img", { src: url, alt: name });
  const content = openPhoto ? h("button", { type: "button", class: "photo-button", onClick: openPhoto }, image) : image;
  return h("div", { ref: reference, class: "preview" }, url ? content : placeholder);
}
