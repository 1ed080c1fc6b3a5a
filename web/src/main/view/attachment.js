/** @import { MatrixEvent } from "../model/events.js" */
import { ApiError } from "../model/api.js";
import { fetchFile, fetchThumbnail, toMediaUri } from "../model/downloads.js";
import { toText } from "../model/events.js";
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
 * Fetches `uri` unless it is empty, and holds the result as a blob URL while the component is mounted.
 * @param {typeof fetchFile} fetchBlob
 * @param {string} uri
 */
function useMedia(fetchBlob, uri) {
  const [state, setState] = useState(/** @type {{url?: string, isDelayed?: boolean, error?: unknown}} */ ({}));
  useEffect(() => {
    if (!uri) return undefined;
    const controller = new AbortController();
    let url = "";
    fetchBlob(uri, controller.signal, () => setState({ isDelayed: true }))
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
  }, [fetchBlob, uri]);
  return state;
}

/** @param {MatrixEvent["content"]} content */
export function getFileName(content) {
  return toText(content.filename) || toText(content.body);
}

/**
 * A message's file. Only a preview is fetched without a click.
 * @param {{content: MatrixEvent["content"]}} props
 */
export function Attachment({ content }) {
  const uri = toMediaUri(content.url);
  const { size, duration, thumbnail_url: thumbnailUrl } = content.info ?? {};
  const isSmallImage = content.msgtype === "m.image" && Number.isFinite(size) && size <= MAX_PREVIEW_SOURCE_BYTES;
  const previewUri = toMediaUri(thumbnailUrl) || (isSmallImage ? uri : "");
  const name = getFileName(content).replace(INVISIBLE_CHARACTERS, "");
  const playerTag = PLAYER_TAGS.get(content.msgtype);
  const [isRequested, setRequested] = useState(false);
  const { url, isDelayed, error } = useMedia(fetchFile, isRequested ? uri : "");
  const link = useRef(/** @type {HTMLAnchorElement | null} */ (null));
  useEffect(() => {
    if (url && !playerTag) link.current?.click();
  }, [url, playerTag]);
  return h(
    "div",
    { class: "attachment" },
    previewUri && h(Preview, { uri: previewUri, name }),
    h("p", { class: "text", dir: "auto" }, content["org.matrix.msc3245.voice"] ? getText("voiceNote") : name),
    url && playerTag && h(playerTag, { src: url, controls: true, autoplay: true }),
    h(
      "div",
      { class: "controls" },
      Number.isFinite(duration) && h("bdi", { class: "detail" }, formatDuration(duration)),
      Number.isFinite(size) && h("bdi", { class: "detail" }, formatByteCount(size)),
      isRequested && !url && !error && renderProgress(isDelayed),
      url
        ? h("a", { ref: link, href: url, download: name }, getText("download"))
        : h(Button, {
            label: isRequested ? "cancel" : playerTag ? "play" : "download",
            action: () => setRequested(!isRequested),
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
  const { url, isDelayed, error } = useMedia(fetchThumbnail, isVisible ? uri : "");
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
