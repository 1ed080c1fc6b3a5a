import { requireApiError } from "./api.js";
import { notifyChange } from "./changes.js";

export const RETRY_MILLIS = 2000;

/** Limits a repeated request to one at a time. Its owner calls `startIfDue` after each change of the store. */
export class Task {
  /** Whether the last result is outdated. It is cleared at the start of a run, so a change during a run is not lost. */
  isStale = true;
  isRunning = false;
  /** @type {import("./api.js").ApiError | undefined} why the last run failed */
  error;
  #nextStartMillis = 0;

  /** @param {number} intervalMillis the least time between the end of a run and the start of the next */
  constructor(intervalMillis = 0) {
    this.intervalMillis = intervalMillis;
  }

  isCurrent() {
    return !this.isStale && !this.isRunning;
  }

  /** @param {() => Promise<void>} action */
  startIfStale(action) {
    if (this.isStale) this.startIfDue(action);
  }

  /** @param {() => Promise<void>} action */
  async startIfDue(action) {
    if (this.isRunning || performance.now() < this.#nextStartMillis) return;
    this.isRunning = true;
    this.isStale = false;
    try {
      await action();
      this.error = undefined;
      this.#nextStartMillis = performance.now() + this.intervalMillis;
    } catch (error) {
      this.isStale = true;
      this.#nextStartMillis = performance.now() + RETRY_MILLIS;
      this.error = requireApiError(error);
      this.#nextStartMillis += this.error.body.retry_after_ms ?? 0;
    } finally {
      this.isRunning = false;
      notifyChange();
    }
  }

  cancelDelay() {
    this.#nextStartMillis = 0;
  }
}
