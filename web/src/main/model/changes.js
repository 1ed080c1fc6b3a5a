/** @type {Set<() => void>} */
const listeners = new Set();
let isScheduled = false;

/** @param {() => void} listener */
export function addChangeListener(listener) {
  listeners.add(listener);
}

/** Reports that the store has changed. Listeners run once for consecutive calls, before the next input event. */
export function notifyChange() {
  if (isScheduled) return;
  isScheduled = true;
  queueMicrotask(() => {
    isScheduled = false;
    for (const listener of listeners) listener();
  });
}
