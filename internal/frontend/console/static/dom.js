// Element construction. Strings always become text nodes, so ledger contents are never parsed as markup.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

// Shows text in element, or hides element if text is empty.
export function showText(element, text) {
  element.textContent = text ?? "";
  element.hidden = !text;
}

export function formatTime(text) {
  return `${text.slice(0, 10)} ${text.slice(11, 19)} UTC`;
}
