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

/** @type {(word: string) => string} */
export const spaced = (word) => word.replaceAll("_", " ");

/** @type {(word: string) => Element} */
export const badge = (word) => html("span", { class: `badge ${word}` }, spaced(word));

/** @type {Map<string, number>} the letter at which a long name first differs from the most similar with the same end */
const differences = new Map();

/** @type {(names: string[]) => void} notes the names that are about to be shown */
export function tellApart(names) {
  differences.clear();
  const long = [...new Set(names)].filter((text) => text.length > 2 * keptEnd).sort();
  for (const alike of Map.groupBy(long, (text) => text.slice(-keptEnd)).values()) {
    const spelt = alike.length > 1 ? alike.map(lettersOf) : [];
    spelt.forEach((letters, i) => {
      const at = Math.max(...[spelt[i - 1], spelt[i + 1]].map((other) => letters.findIndex((letter, j) => letter !== other?.[j])));
      if (at >= keptEnd / 2) differences.set(letters.join(""), at);
    });
  }
}

/** @type {(text: string) => string[]} a long name's start, the letters that tell it from others, the rest, and its end */
export function partsOf(text) {
  const letters = lettersOf(text);
  const end = Math.max(letters.length - keptEnd, 0);
  const from = Math.min((differences.get(text) ?? Infinity) - 2, end);
  const to = Math.min(from + keptEnd, end);
  return [letters.slice(0, from), letters.slice(from, to), letters.slice(to, end), letters.slice(end)].map((part) => part.join(""));
}

/** @type {(text: string, tag?: string) => Element} a name, which loses what it shares with others rather than break its row */
export function name(text, tag = "span") {
  const parts = text.length > 2 * keptEnd ? partsOf(text) : [text];
  const classes = ["start", "differs", "start", "end"];
  return html(tag, { class: "name", title: text }, ...parts.flatMap((part, i) => (part ? [html("span", { class: classes[i] ?? "" }, part)] : [])));
}

/**
 * Gives an element these children. It leaves alone those that haven't changed,
 * so that a refresh disturbs no click, focus or selection.
 * @type {(id: string, ...children: (Node | string)[]) => void}
 */
export function show(id, ...children) {
  const parent = document.getElementById(id);
  if (!parent) throw new Error(`the page has no #${id}`);
  const [old, focused] = [[...parent.childNodes], document.activeElement];
  children.forEach((child, i) => {
    const node = typeof child === "string" ? new Text(child) : child;
    if (!old[i]) parent.append(node);
    else if (!old[i].isEqualNode(node)) old[i].replaceWith(node);
  });
  for (const extra of old.slice(children.length)) extra.remove();
  if (focused instanceof HTMLAnchorElement && !focused.isConnected) {
    [...parent.querySelectorAll("a")].find((link) => link.href === focused.href)?.focus({ preventScroll: true });
  }
}
