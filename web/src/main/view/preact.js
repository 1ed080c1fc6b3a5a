import { language } from "../text/translate.js";

// The server takes Preact from its WebJar. Its ES module of hooks needs an import map, which is an inline script that the
// content security policy forbids, so index.html loads the UMD builds.

/** @type {{preact: typeof import("preact"), preactHooks: typeof import("preact/hooks")}} */
const { preact, preactHooks } = /** @type {any} */ (globalThis);

export const { Component, createRef, Fragment, h, render } = preact;
export const { useEffect, useLayoutEffect, useRef, useState } = preactHooks;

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
