/** @import { TextKey } from "../text/translate.js" */

/** An error that the user can correct. */
export class InputError extends Error {
  /**
   * @param {TextKey} textKey
   * @param {Record<string, string>} [parameters] of that text
   */
  constructor(textKey, parameters) {
    super(textKey);
    this.textKey = textKey;
    this.parameters = parameters;
  }
}
