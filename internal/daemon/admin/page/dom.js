// Elements are built from nodes and never from markup, so names stay text.

/** @typedef {Record<string, string | number>} Attributes */

/** How many letters are kept at the end of a name that is cut short. Names tend to differ there. */
export const keptEnd = 8;

const segmenter = new Intl.Segmenter();

/** @type {(text: string) => string[]} */
export const lettersOf = (text) => Array.from(segmenter.segment(text), (letter) => letter.segment);

/** @type {(element: Element, attributes: Attributes, children: (Node | string)[]) => Element} */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Attributes, ...children: (Node | string)[]) => Element} */
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes: Attributes, ...children: (Node | string)[]) => Element} */
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/**
 * Gives an element these children. It leaves alone those that haven't changed,
 * so that a refresh disturbs no click, focus or selection.
 * @type {(id: string, ...children: (Node | string)[]) => void}
 */
export function show(id, ...children) {
  const parent = document.getElementById(id);
  if (!parent) throw new Error(`the page has no #${id}`);
  const old = [...parent.childNodes];
  children.forEach((child, i) => {
    const node = typeof child === "string" ? new Text(child) : child;
    if (!old[i]) parent.append(node);
    else if (!old[i].isEqualNode(node)) old[i].replaceWith(node);
  });
  for (const extra of old.slice(children.length)) extra.remove();
}
