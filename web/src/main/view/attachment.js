/** @import { MatrixEvent } from "../model/events.js" */
/** @import { FileRequest } from "../model/file-requests.js" */
import { fetchThumbnail, toMediaUri } from "../model/downloads.js";
import { toText } from "../model/events.js";
import { store } from "../model/store.js";
import { formatByteCount, formatDuration, getText } from "../text/translate.js";
import { Button } from "./controls.js";
import { renderFileError, renderProgress } from "./file-status.js";
import { showPhoto } from "./photo.js";
import { h, useEffect, useState } from "./preact.js";
import { useVisibility } from "./visibility.js";

/** An image without a thumbnail of its own crosses the servers' links whole, so a larger one gets no preview. */
const MAX_PREVIEW_SOURCE_BYTES = 1_000_000;

/** Invisible characters could make a name appear to have another extension. */
const INVISIBLE_CHARACTERS = /\p{C}/gu;

/** @type {Map<unknown, string>} */
const PLAYER_TAGS = new Map([
  ["m.audio", "audio"],
  ["m.video", "video"],
]);

/**
 * Fetches the thumbnail of `uri` unless it is empty, and holds the result as a blob URL while the component is mounted.
 * @param {string} uri
 */
function useThumbnail(uri) {
  const [state, setState] = useState(/** @type {{url?: string, isDelayed?: boolean, error?: unknown}} */ ({}));
  useEffect(() => {
    if (!uri) return undefined;
    const controller = new AbortController();
    let url = "";
    fetchThumbnail(uri, controller.signal, () => setState({ isDelayed: true }))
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
  }, [uri]);
  return state;
}

/** @param {MatrixEvent["content"]} content */
export function getFileName(content) {
  return toText(content.filename) || toText(content.body);
}

/**
 * A message's file. Only a preview is fetched without a click.
 * @param {{eventId: string, content: MatrixEvent["content"], request: FileRequest | undefined}} props
 */
export function Attachment({ eventId, content, request }) {
  const uri = toMediaUri(content.url);
  const { size, duration, thumbnail_url: thumbnailUrl } = content.info ?? {};
  const isSmallImage = content.msgtype === "m.image" && Number.isFinite(size) && size <= MAX_PREVIEW_SOURCE_BYTES;
  const previewUri = toMediaUri(thumbnailUrl) || (isSmallImage ? uri : "");
  const name = getFileName(content).replace(INVISIBLE_CHARACTERS, "");
  const playerTag = PLAYER_TAGS.get(content.msgtype);
  // A voice note that arrived while its message was not on the screen does not start by itself.
  const [isRequestedHere, setRequestedHere] = useState(false);
  const { url, isDelayed, error } = request ?? {};
  const startRequest = () => {
    setRequestedHere(true);
    void store.fileRequests.startRequest(eventId, uri, playerTag ? undefined : name);
  };
  const openPhoto = content.msgtype === "m.image" ? () => showPhoto(eventId, uri, name) : undefined;
  return h(
    "div",
    { class: "attachment" },
    previewUri && h(Preview, { uri: previewUri, name, openPhoto }),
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
 * @param {{uri: string, name: string, openPhoto: (() => void) | undefined}} props
 */
function Preview({ uri, name, openPhoto }) {
  const { reference, isVisible } = useVisibility();
  const { url, isDelayed, error } = useThumbnail(isVisible ? uri : "");
  const placeholder = error ? h("span", { class: "detail" }, getText("noPreview")) : renderProgress(isDelayed);
  const image = h("img", { src: url, alt: name });
  const content = openPhoto ? h("button", { type: "button", class: "photo-button", onClick: openPhoto }, image) : image;
  return h("div", { ref: reference, class: "preview" }, url ? content : placeholder);
}
