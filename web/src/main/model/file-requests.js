/** @import { MediaSource } from "./downloads.js" */
import { notifyChange } from "./changes.js";
import { fetchFile } from "./downloads.js";

/** A file that has arrived stays in memory until this many others have arrived after it. */
const MAX_FINISHED_COUNT = 8;

/**
 * @typedef {object} FileRequest it is replaced at each change
 * @property {AbortController} controller
 * @property {boolean} [isDelayed] whether the server is still waiting for the file
 * @property {string} [url] the blob URL of the file, once it has arrived
 * @property {unknown} [error]
 */

/** The files that the user has asked for. A request continues while its message is not on the screen. */
export class FileRequests {
  /** @type {Map<string, FileRequest>} */
  requestsByEventId = new Map();

  hasRunningRequest() {
    return [...this.requestsByEventId.values()].some(({ url, error }) => !url && !error);
  }

  /**
   * @param {string} eventId
   * @param {MediaSource} source
   * @param {string | undefined} savedName the name under which the browser saves the file; undefined to only play it
   */
  async startRequest(eventId, source, savedName) {
    const controller = new AbortController();
    /** @param {Omit<FileRequest, "controller">} state */
    const setState = (state) => {
      this.requestsByEventId.delete(eventId);
      this.requestsByEventId.set(eventId, { controller, ...state });
      notifyChange();
    };
    setState({});
    try {
      const blob = await fetchFile(source, controller.signal, () => setState({ isDelayed: true }));
      controller.signal.throwIfAborted();
      const url = URL.createObjectURL(blob);
      setState({ url });
      if (savedName !== undefined)
        Object.assign(document.createElement("a"), { href: url, download: savedName }).click();
    } catch (error) {
      if (!controller.signal.aborted) setState({ error });
    }
    const finished = [...this.requestsByEventId].filter(([, { url }]) => url);
    for (const [finishedId] of finished.slice(0, -MAX_FINISHED_COUNT)) this.removeRequest(finishedId);
  }

  /** @param {string} eventId */
  removeRequest(eventId) {
    const request = this.requestsByEventId.get(eventId);
    if (!request) return;
    request.controller.abort();
    URL.revokeObjectURL(request.url ?? "");
    this.requestsByEventId.delete(eventId);
    notifyChange();
  }
}
