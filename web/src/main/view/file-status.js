import { ApiError } from "../model/api.js";
import { getText } from "../text/translate.js";
import { ErrorText } from "./controls.js";
import { h } from "./preact.js";

/** @param {boolean | undefined} isDelayed */
export function renderProgress(isDelayed) {
  return h("span", { class: "detail" }, getText(isDelayed ? "fileWillCome" : "loadingFile"));
}

/** @param {unknown} error of a download */
export function renderFileError(error) {
  return error instanceof ApiError && error.status === 413
    ? h("p", { class: "note error", role: "alert" }, getText("fileTooLargeToFetch"))
    : h(ErrorText, { error });
}
