/** @import { MatrixEvent } from "../model/events.js" */
/** @import { FileRequest } from "../model/file-requests.js" */
import { ApiError } from "../model/api.js";
import { fetchThumbnail, toMediaUri } from "../model/downloads.js";
import { toText } from "../model/events.js";
import { store } from "../model/store.js";
import { formatByteCount, formatDuration, getText } from "../text/translate.js";
import { Button, ErrorText } from "./controls.js";
import { h, useEffect, useRef, useState } from "./preact.js";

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
  return h(
    "div",
    { class: "attachment" },
    previewUri && h(Preview, { uri: previewUri, name }),
    h("p", { class: "text", dir: "auto" }, content["org.matrix.msc3245.voice"] ? getText("voiceNote") : name),
    url && playerTag && h(playerTag, { src: url, controls: true, autoplay: isRequestedHere }),
    h(
      "div",
      { class: "controls" },
      Number.isFinite(duration) && h("bdi", { class: "detail" }, formatDuration(duration)),
      Number.isFinite(size) && h("bdi", { class: "detail" }, formatByteCount(size)),
      request && !url && !error && renderProgress(isDelayed),
      url
        ? h("a", { href: url, download: name }, getText("download"))
        : h(Button, {
            label: request ? "cancel" : playerTag ? "play" : "download",
            action: request ? () => store.fileRequests.removeRequest(eventId) : startRequest,
          }),
    ),
    error instanceof ApiError && error.status === 413
      ? h("p", { class: "note error", role: "alert" }, getText("fileTooLargeToFetch"))
      : h(ErrorText, { error }),
  );
}

/**
 * Has a fixed size, so that the image's arrival does not move the timeline.
 * @param {{uri: string, name: string}} props
 */
function Preview({ uri, name }) {
  const element = useRef(/** @type {HTMLDivElement | null} */ (null));
  const [isVisible, setVisible] = useState(false);
  const { url, isDelayed, error } = useThumbnail(isVisible ? uri : "");
  useEffect(() => {
    const observer = new IntersectionObserver((entries) => setVisible(entries[entries.length - 1].isIntersecting));
    if (element.current) observer.observe(element.current);
    return () => observer.disconnect();
  }, []);
  const placeholder = error ? h("span", { class: "detail" }, getText("noPreview")) : renderProgress(isDelayed);
  return h("div", { ref: element, class: "preview" }, url ? h("img", { src: url, alt: name }) : placeholder);
}

/** @param {boolean | undefined} isDelayed */
function renderProgress(isDelayed) {
  return h("span", { class: "detail" }, getText(isDelayed ? "fileWillCome" : "loadingFile"));
}
