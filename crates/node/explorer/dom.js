// Elements are built from text and never from markup, so nothing in an answer can become code.

export const byId = (id) => document.getElementById(id);

export function html(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Redraws only what has changed, so that a click or a selection survives a refresh. */
export function fill(parent, children) {
  children.forEach((child, at) => {
    const old = parent.children[at];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

export const count = (number) => number.toLocaleString("en");
export const seconds = (ms) => `${(ms / 1000).toFixed(Math.abs(ms) < 10_000 ? 2 : 0)} s`;
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");

/** @param {number} bytes */
export function size(bytes) {
  if (bytes >= 2 ** 20) return `${Number((bytes / 2 ** 20).toFixed(2))} MiB`;
  return bytes >= 1024 ? `${Math.round(bytes / 1024)} KiB` : `${bytes} B`;
}
