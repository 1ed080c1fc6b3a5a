/** @import { ComponentChildren } from "preact" */
/** @import { TextKey } from "../text/translate.js" */
import { describeError } from "../text/errors.js";
import { getText, LANGUAGES, language, selectLanguage } from "../text/translate.js";
import { Fragment, h, useState } from "./preact.js";

/** Tracks an action that the user started, so that its control can show its progress and its error. */
export function useAction() {
  const [state, setState] = useState(/** @type {{isRunning?: boolean, error?: unknown, result?: unknown}} */ ({}));
  /** @param {() => unknown} action */
  const runAction = async (action) => {
    if (state.isRunning) return;
    setState({ isRunning: true });
    try {
      setState({ result: await action() });
    } catch (error) {
      setState({ error });
    }
  };
  return { ...state, runAction };
}

/** @param {{error: unknown}} props */
export function ErrorText({ error }) {
  if (!error) return null;
  const { summary, detail } = describeError(error);
  return h(
    "div",
    { class: "note error", role: "alert" },
    detail ? h("details", null, h("summary", null, summary), h("p", { lang: "en", dir: "ltr" }, detail)) : summary,
  );
}

/** @param {{label: TextKey, parameters?: Record<string, number>, action: () => unknown, class?: string}} props */
export function Button({ label, parameters, action, class: className }) {
  const { isRunning, error, runAction } = useAction();
  return h(
    Fragment,
    null,
    h(
      "button",
      { type: "button", class: className, "aria-busy": isRunning, onClick: () => runAction(action) },
      getText(label, parameters),
    ),
    h(ErrorText, { error }),
  );
}

/** @param {{label: TextKey, symbol: string, action: () => void}} props */
export function SymbolButton({ label, symbol, action }) {
  return h(
    "button",
    { type: "button", class: "symbol", "aria-label": getText(label), title: getText(label), onClick: action },
    symbol,
  );
}

/**
 * `action` gets the values of the fields. If it returns a string, the form shows that as a confirmation.
 * @param {{label: TextKey, action: (fields: Record<string, string>) => unknown, keepsValues?: boolean, children?: ComponentChildren}} props
 */
export function Form({ label, action, keepsValues, children }) {
  const { isRunning, error, result, runAction } = useAction();
  /** @param {SubmitEvent} event */
  const handleSubmit = (event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.currentTarget);
    runAction(async () => {
      const confirmation = await action(/** @type {Record<string, string>} */ (Object.fromEntries(new FormData(form))));
      if (!keepsValues) form.reset();
      return confirmation;
    });
  };
  return h(
    "form",
    { onSubmit: handleSubmit },
    children,
    h(ErrorText, { error }),
    typeof result === "string" && h("p", { class: "note", role: "status" }, result),
    h("button", { type: "submit", class: "primary", "aria-busy": isRunning }, getText(label)),
  );
}

/** @param {{label: TextKey, name: string} & Record<string, unknown>} props the others are attributes of the input */
export function Field({ label, ...attributes }) {
  return h("label", null, getText(label), h("input", { dir: "auto", autocapitalize: "none", ...attributes }));
}

/**
 * Mounts its children only while it is open, so each opening starts with current data.
 * @param {{label: TextKey, children?: ComponentChildren}} props
 */
export function Disclosure({ label, children }) {
  const [isOpen, setOpen] = useState(false);
  /** @param {Event} event */
  const handleToggle = (event) => setOpen(/** @type {HTMLDetailsElement} */ (event.currentTarget).open);
  return h("details", { onToggle: handleToggle }, h("summary", null, getText(label)), isOpen && children);
}

export function LanguageSelector() {
  return h(
    "div",
    { class: "languages" },
    LANGUAGES.map(({ code, name }) =>
      h(
        "button",
        { type: "button", lang: code, "aria-pressed": code === language.code, onClick: () => selectLanguage(code) },
        name,
      ),
    ),
  );
}

/**
 * Shows the user ID beside the display name, which anyone can copy.
 * @param {{userId: string, displayName: string}} props
 */
export function UserName({ userId, displayName }) {
  return h(
    Fragment,
    null,
    displayName && h("bdi", null, displayName),
    " ",
    h("bdi", { class: displayName && "detail" }, userId),
  );
}
