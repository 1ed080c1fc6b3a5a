// All text enters the page through createElement or textContent. The content security policy forbids HTML strings.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with ID ${id}`);
  return element;
}

/**
 * @param {string} tagName
 * @param {Record<string, string>} attributes
 * @param {(Node | string | false)[]} children false is skipped
 */
export function createElement(tagName, attributes, ...children) {
  const element = document.createElement(tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.filter((child) => child !== false));
  return element;
}

/**
 * Isolates a user's text, so that its direction cannot reorder the text around it.
 * @param {string} text
 */
export function isolateText(text, className = "") {
  // These characters would end the isolation early.
  return createElement("bdi", { class: className }, text.replace(/[\u2066-\u2069\u2029]/g, ""));
}

/**
 * @param {string} label
 * @param {() => unknown} action
 */
export function createButton(label, action) {
  const button = createElement("button", { type: "button" }, label);
  addClickAction(button, action);
  return button;
}

/**
 * @param {HTMLElement} element
 * @param {() => unknown} action
 */
export function addClickAction(element, action) {
  element.addEventListener("click", () => runAction(action));
}

/**
 * Runs `action` with the fields of a form, one submission at a time, and clears the form unless it returns false.
 * @param {string} formId
 * @param {(fields: Record<string, string>) => unknown} action
 */
export function addSubmitAction(formId, action) {
  const form = /** @type {HTMLFormElement} */ (getElement(formId));
  let isRunning = false;
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (isRunning) return;
    /** @type {Record<string, string>} */
    const fields = {};
    new FormData(form, event.submitter).forEach((value, name) => {
      fields[name] = String(value);
    });
    isRunning = true;
    await runAction(async () => {
      if ((await action(fields)) !== false) form.reset();
    });
    isRunning = false;
  });
}

/**
 * Runs what a user asked for, and shows the error if it fails.
 * @param {() => unknown} action
 */
export async function runAction(action) {
  getElement("error").hidden = true;
  try {
    await action();
  } catch (error) {
    getElement("error-text").textContent = error instanceof Error ? error.message : String(error);
    getElement("error").hidden = false;
  }
}

/**
 * Sets the children of a list, but keeps those that are unchanged, and with them the selection and the focus.
 * @param {string} listId
 * @param {HTMLElement[]} items each with a distinct `data-key` attribute
 */
export function updateList(listId, items) {
  const list = getElement(listId);
  const oldItems = new Map([...list.children].map((item) => [item.getAttribute("data-key"), item]));
  const newItems = items.map((item) => {
    const oldItem = oldItems.get(item.getAttribute("data-key"));
    return oldItem?.isEqualNode(item) ? oldItem : item;
  });
  const retained = new Set(newItems);
  for (const item of oldItems.values()) {
    if (!retained.has(item)) item.remove();
  }
  let next = list.firstElementChild;
  for (const item of newItems) {
    if (item === next) next = item.nextElementSibling;
    else list.insertBefore(item, next);
  }
}

/**
 * @param {string} id
 * @param {string} text hides the element if empty
 */
export function showText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
  element.hidden = text === "";
}
