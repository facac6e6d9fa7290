// The console's URLs: #/, #/containers?FILTERS, #/containers/NUMBER, #/entries, #/entries/POSITION and #/health.

import { createElement } from "./dom.js";

export const PAGE_NAMES = /** @type {const} */ (["lists", "inventory", "container", "ledger", "health"]);

/**
 * @param {string} fragment
 * @returns {{page: typeof PAGE_NAMES[number], argument: string}}
 */
export function parseRoute(fragment) {
  const inventoryMatch = /^#\/containers\/?(?:\?(.*))?$/.exec(fragment);
  if (inventoryMatch) {
    return { page: "inventory", argument: inventoryMatch[1] ?? "" };
  }
  const [, section, ...segments] = fragment.split("/");
  let argument = segments.join("/");
  try {
    argument = decodeURIComponent(argument);
  } catch {
    // The node explains why the undecoded text is invalid.
  }
  if (section === "containers" && argument) {
    return { page: "container", argument };
  }
  if (section === "entries") {
    return { page: "ledger", argument };
  }
  return { page: section === "health" ? "health" : "lists", argument: "" };
}

/** @param {string} number */
export function getContainerPath(number) {
  return `containers/${encodeURIComponent(number)}`;
}

/** @param {string} position */
export function getEntryPath(position) {
  return `entries/${encodeURIComponent(position).replace("%3A", ":")}`;
}

/** @param {string} text A container number or a position, as the user typed it. */
export function getSearchPath(text) {
  return text.includes(":") ? getEntryPath(text.replace(/\s/g, "").toLowerCase()) : getContainerPath(text.trim());
}

/**
 * @param {string} path
 * @param {string} text
 */
function createLink(path, text) {
  const link = createElement("a", "", text);
  link.href = `#/${path}`;
  return link;
}

/** @param {string} number */
export function createContainerLink(number) {
  return createLink(getContainerPath(number), number);
}

/** @param {string} position */
export function createEntryLink(position, text = position) {
  return createLink(getEntryPath(position), text);
}
