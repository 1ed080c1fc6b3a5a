/** @import { ContentBounds, Side } from "../model/seen.js" */
/** @import { Timeline } from "../model/timeline.js" */
import { notifyChange } from "../model/changes.js";
import { Component, createRef, h } from "./preact.js";

/** Absorbs the rounding of scroll positions on zoomed screens. */
const END_TOLERANCE_PIXELS = 2;
const MIN_VISIBLE_PIXELS = 40;
/** The space between a line of text and its box. */
const LEADING_PIXELS = 3;
const CONTENT_SELECTOR = ":scope > :not(.sender, .quotation:not(.whole), .reactions, footer)";

/**
 * Keeps the scroll position and `timeline.anchor` equal, so that the rows on the screen stay in place when others are
 * added or dropped. It also sets `timeline.visibleIds` and `contentBounds`. Rows have the attribute `data-event-id`.
 * @extends {Component<{timeline: Timeline}>}
 */
export class Scroller extends Component {
  #reference = createRef();
  #resizeObserver = new ResizeObserver(notifyChange);
  /** @type {Timeline["anchor"] | undefined} the anchor to which #knownScrollTop corresponds */
  #knownAnchor;
  #knownScrollTop = 0;

  componentDidMount() {
    this.#resizeObserver.observe(this.#getElement());
    this.componentDidUpdate();
  }

  componentWillUnmount() {
    this.#resizeObserver.disconnect();
    this.props.timeline.visibleIds = [];
  }

  /** A scroll event is dispatched a frame late, so a render must not rely on it. */
  getSnapshotBeforeUpdate() {
    this.#readAnchor();
  }

  componentDidUpdate() {
    this.#applyAnchor();
    const { timeline } = this.props;
    const visibleIds = listVisibleRows(this.#getElement()).map((row) => row.eventId);
    if (visibleIds[0] !== timeline.visibleIds[0]) notifyChange();
    timeline.visibleIds = visibleIds;
    timeline.contentBounds = measureContents(this.#getElement(), visibleIds);
  }

  render() {
    return h(
      "div",
      { id: "timeline-scroller", ref: this.#reference, tabIndex: 0, onScroll: notifyChange },
      this.props.children,
    );
  }

  /** Takes over a scroll by the user, unless a jump has replaced the anchor. */
  #readAnchor() {
    const { timeline } = this.props;
    const { scrollTop, scrollHeight, clientHeight } = this.#getElement();
    if (scrollTop === this.#knownScrollTop || timeline.anchor !== this.#knownAnchor) return;
    const isAtEnd = scrollHeight - clientHeight - scrollTop <= END_TOLERANCE_PIXELS && !timeline.edges.f;
    timeline.anchor = isAtEnd
      ? null
      : (listVisibleRows(this.#getElement())[0] ??
        measureRows(this.#getElement()).at(-1) ?? { eventId: "", offsetPixels: 0 });
  }

  #applyAnchor() {
    const { timeline } = this.props;
    const { anchor } = timeline;
    const element = this.#getElement();
    const getEndDistance = () => element.scrollHeight - element.clientHeight - element.scrollTop;
    const row = anchor && measureRows(element).find(({ eventId }) => eventId === anchor.eventId);
    const distance = anchor ? (row ?? anchor).offsetPixels - anchor.offsetPixels : getEndDistance();
    // An assignment stops a momentum scroll, even if it changes nothing.
    if (Math.abs(distance) >= 1) element.scrollTop += distance;
    if (anchor && !timeline.edges.f && getEndDistance() <= END_TOLERANCE_PIXELS) {
      timeline.anchor = null;
      notifyChange();
    }
    this.#knownAnchor = timeline.anchor;
    this.#knownScrollTop = element.scrollTop;
  }

  /** @returns {HTMLElement} */
  #getElement() {
    return this.#reference.current;
  }
}

/** @param {HTMLElement} element a scrolling element whose rows have the attribute `data-event-id` */
export function listVisibleRows(element) {
  return measureRows(element).filter(({ offsetPixels, height }) => {
    const visibleHeight = Math.min(element.clientHeight, offsetPixels + height) - Math.max(0, offsetPixels);
    return visibleHeight >= Math.min(height - 1, MIN_VISIBLE_PIXELS);
  });
}

/**
 * @param {HTMLElement} element a scrolling element whose rows have the attribute `data-event-id`
 * @param {string[]} eventIds the rows to measure
 */
export function measureContents(element, eventIds) {
  const viewportTop = element.getBoundingClientRect().top;
  /** @type {(pixels: number) => Side} */
  const getSide = (pixels) =>
    pixels < viewportTop ? "above" : pixels > viewportTop + element.clientHeight ? "below" : "inside";
  /** @type {Map<string, ContentBounds>} */
  const boundsByEventId = new Map();
  for (const row of element.querySelectorAll("[data-event-id]")) {
    const eventId = row.getAttribute("data-event-id") ?? "";
    if (!eventIds.includes(eventId)) continue;
    const parts = [...row.querySelectorAll(CONTENT_SELECTOR)];
    const preview = row.querySelector(".preview");
    boundsByEventId.set(eventId, {
      start: getSide((parts[0] ?? row).getBoundingClientRect().top + LEADING_PIXELS),
      end: getSide((parts.at(-1) ?? row).getBoundingClientRect().bottom - LEADING_PIXELS),
      // A link to the whole file appears once the user has opened that.
      lacksPreview:
        preview !== null && !preview.querySelector("img")?.naturalWidth && !row.querySelector("a[download]"),
    });
  }
  return boundsByEventId;
}

/** @param {HTMLElement} element */
function measureRows(element) {
  const viewportTop = element.getBoundingClientRect().top;
  return [...element.querySelectorAll("[data-event-id]")].map((row) => {
    const { top, height } = row.getBoundingClientRect();
    return { eventId: row.getAttribute("data-event-id") ?? "", offsetPixels: top - viewportTop, height };
  });
}
