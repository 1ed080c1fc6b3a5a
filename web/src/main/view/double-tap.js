const MAX_INTERVAL_MILLIS = 500;
const MAX_DISTANCE_PIXELS = 24;

/** @param {Event} event */
function isOnButton({ target }) {
  return target instanceof Element && target.closest("button") !== null;
}

/** The first tap of a double tap can move another button under the finger, so a second tap on a button is ignored. */
export function ignoreDoubleTaps() {
  let previous = { timeStamp: -Infinity, x: 0, y: 0 };
  /** @param {TouchEvent} event */
  const handleTouch = (event) => {
    const { clientX: x, clientY: y } = event.changedTouches[0];
    const isRepeated =
      event.timeStamp - previous.timeStamp < MAX_INTERVAL_MILLIS &&
      Math.hypot(x - previous.x, y - previous.y) < MAX_DISTANCE_PIXELS;
    previous = { timeStamp: event.timeStamp, x, y };
    if (isRepeated && event.cancelable && isOnButton(event)) event.preventDefault();
  };
  /** @param {MouseEvent} event */
  const handleClick = (event) => {
    if (event.detail < 2 || !isOnButton(event)) return;
    event.preventDefault();
    event.stopPropagation();
  };
  // Not every browser counts taps in `detail`.
  addEventListener("touchend", handleTouch, { passive: false });
  addEventListener("click", handleClick, { capture: true });
}
