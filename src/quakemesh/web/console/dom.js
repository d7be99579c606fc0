// Builds DOM nodes. Strings always become text nodes, so a member's ID is never parsed as HTML.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** Replace the children of the element `id` only if they differ, so that polling keeps focus and selection. */
export function renderChildren(id, ...children) {
  const element = getElement(id);
  const candidate = element.cloneNode();
  candidate.append(...children);
  if (!candidate.isEqualNode(element)) element.replaceChildren(...candidate.childNodes);
}

export function createNote(text) {
  return createElement("p", { className: "note" }, text);
}

export function createSwatch(color, shape = "dot") {
  const swatch = createElement("span", { className: `swatch ${shape}` });
  swatch.style.color = color;
  return swatch;
}

/** `styles` is a list of `{ label, color }`, and `shape` is "dot", "square" or "line". */
export function createLegendItems(styles, shape) {
  return styles.map(({ label, color }) => createElement("span", {}, createSwatch(color, shape), label));
}

export function createDescriptionList(descriptions) {
  const items = Object.entries(descriptions).flatMap(([term, description]) => [
    createElement("dt", {}, term),
    createElement("dd", {}, description),
  ]);
  return createElement("dl", {}, ...items);
}
