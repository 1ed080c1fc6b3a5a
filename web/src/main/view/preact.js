import { language } from "../text/translate.js";

// The server takes Preact from its WebJar. Its ES module of hooks needs an import map, which is an inline script that the
// content security policy forbids, so index.html loads the UMD builds.

/** @type {{preact: typeof import("preact"), preactHooks: typeof import("preact/hooks")}} */
const { preact, preactHooks } = /** @type {any} */ (globalThis);

export const { Component, createRef, Fragment, render } = preact;
export const { useEffect, useLayoutEffect, useRef, useState } = preactHooks;

/** A part of a long word. It extends to the end of a grapheme cluster of ordinary length. */
const WORD_PART = /([^ \t\n]{200}(?:\p{M}|\p{Emoji_Modifier}|\u200d\S){0,32})/u;

/** Preact's `h`, with a line break opportunity after each WORD_PART in the text of an element. */
export const h = /** @type {typeof preact.h} */ (
  (/** @type {any} */ type, /** @type {any} */ props, /** @type {unknown[]} */ ...children) =>
    preact.h(type, props, .../** @type {any[]} */ (typeof type === "string" ? children.map(splitLongWords) : children))
);

/**
 * Chromium shapes the remainder of a word again for each line that it fills, which takes time quadratic in its length.
 * @param {unknown} child
 * @returns {unknown}
 */
function splitLongWords(child) {
  if (Array.isArray(child)) return child.map(splitLongWords);
  if (typeof child !== "string" || !WORD_PART.test(child)) return child;
  return child.split(WORD_PART).flatMap((part, index) => (index % 2 === 0 ? [part] : [part, preact.h("wbr", null)]));
}

/**
 * Returns a component that renders again only when one of its properties or the language has changed.
 * @template {Record<string, unknown>} Props
 * @param {(props: Props) => import("preact").ComponentChild} renderComponent
 * @returns {import("preact").ComponentClass<Props>}
 */
export function memoizeComponent(renderComponent) {
  return /** @extends {Component<Props>} */ class extends Component {
    #language = language;

    /** @param {Props} nextProps */
    shouldComponentUpdate(nextProps) {
      const props = /** @type {Props} */ (this.props);
      return (
        this.#language !== language ||
        Object.keys({ ...props, ...nextProps }).some((name) => props[name] !== nextProps[name])
      );
    }

    render() {
      this.#language = language;
      return renderComponent(/** @type {Props} */ (this.props));
    }
  };
}
