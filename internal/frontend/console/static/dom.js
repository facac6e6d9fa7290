// Element construction and updates. Strings always become text nodes, so ledger contents are never parsed as markup.

import { escapeHiddenCharacters } from "./hidden-characters.js";

/** @typedef {Node | string | false | undefined} Child A false or undefined child is omitted. */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) {
    throw new Error(`the page has no element with id ${id}`);
  }
  return element;
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/** @param {Node | string} child */
function escapeChild(child) {
  return typeof child === "string" ? escapeHiddenCharacters(child) : child;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {Child[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.filter((child) => child !== false && child !== undefined).map(escapeChild));
  return element;
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number | boolean>} attributes
 * @param {(Node | string)[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children.map(escapeChild));
  return element;
}

/**
 * Returns a list of labelled values, without the empty ones.
 * @param {[string, Child][]} fields
 */
export function createFieldList(fields) {
  const items = fields.filter(([, value]) => value)
    .map(([label, value]) => createElement("div", "", createElement("dt", "", label), createElement("dd", "", value)));
  return createElement("dl", "", ...items);
}

/**
 * Shows text in element, or hides element if text is empty. Unchanged text is not announced again.
 * @param {HTMLElement} element
 * @param {string} text
 */
export function showText(element, text) {
  const escaped = escapeHiddenCharacters(text);
  if (element.textContent !== escaped) {
    element.replaceChildren(escaped);
  }
  element.hidden = !text;
}

/**
 * Replaces the children of parent, which must have no event listeners. Unchanged children stay in the document, so
 * they keep the focus and the text selection.
 * @param {HTMLElement} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  const focused = parent.querySelector(":focus");
  const previousChildren = new Map([...parent.children].map((child) => [child.outerHTML, child]));
  const nextChildren = new Set(children.map((child) => {
    const previous = previousChildren.get(child.outerHTML);
    previousChildren.delete(child.outerHTML);
    return previous ?? child;
  }));
  for (const child of [...parent.children].filter((child) => !nextChildren.has(child))) {
    child.remove();
  }
  let cursor = parent.firstElementChild;
  for (const child of nextChildren) {
    if (child === cursor) {
      cursor = child.nextElementSibling;
    } else {
      parent.insertBefore(child, cursor);
    }
  }
  if (focused && !focused.isConnected) {
    const target = focused.getAttribute("href");
    const replacement = [...parent.querySelectorAll("a")].find((link) => link.getAttribute("href") === target);
    replacement?.focus({ preventScroll: true });
  }
}
