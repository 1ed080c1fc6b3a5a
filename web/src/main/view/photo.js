/** @import { MediaSource } from "../model/downloads.js" */
import { store } from "../model/store.js";
import { getText } from "../text/translate.js";
import { Button } from "./controls.js";
import { showDialog } from "./dialog.js";
import { renderFileError, renderProgress } from "./file-status.js";
import { Fragment, h, useLayoutEffect, useState } from "./preact.js";

/**
 * Fetches the photo of a message, and shows it on the whole screen.
 * @param {string} eventId
 * @param {MediaSource} source
 * @param {string} name
 */
export function showPhoto(eventId, source, name) {
  const request = store.fileRequests.requestsByEventId.get(eventId);
  if (!request || request.error) void store.fileRequests.startRequest(eventId, source, undefined);
  showDialog({
    closeLabel: "close",
    className: "photo",
    renderContent: (closeDialog) => h(PhotoViewer, { eventId, name, closeDialog }),
  });
}

/**
 * The blob has no image type, so the browser detects only raster formats, and never renders it as SVG.
 * @param {{eventId: string, name: string, closeDialog: () => void}} props
 */
function PhotoViewer({ eventId, name, closeDialog }) {
  const [isZoomed, setZoomed] = useState(false);
  const [isUnreadable, setUnreadable] = useState(false);
  const request = store.fileRequests.requestsByEventId.get(eventId);
  // A redaction removes the request.
  useLayoutEffect(() => {
    if (!request) closeDialog();
  });
  const { url, isDelayed, error } = request ?? {};
  const toggleZoom = () => setZoomed(!isZoomed);
  const hasImage = url && !isUnreadable;
  return h(
    Fragment,
    null,
    h("p", { id: "question", dir: "auto" }, name),
    h(
      "div",
      { class: isZoomed ? "photo-frame zoomed" : "photo-frame" },
      hasImage && h("img", { src: url, alt: name, onClick: toggleZoom, onError: () => setUnreadable(true) }),
      isUnreadable && h("p", { class: "note error" }, getText("photoNotShown")),
      !url && (error ? renderFileError(error) : renderProgress(isDelayed)),
    ),
    hasImage && h(Button, { label: isZoomed ? "fitPhoto" : "zoomPhoto", action: toggleZoom }),
  );
}
