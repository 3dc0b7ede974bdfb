// Builds and updates the page. Strings only ever become text nodes or attribute values, so an ID cannot become markup.

/**
 * @typedef {Node | string | null | false} Child
 * @typedef {{element: Element, refreshPeriodMs: number, eventTypes: string[], refresh: () => Promise<void>}} View
 *   `refresh` is called every `refreshPeriodMs`, and early on a server-sent event of one of `eventTypes`.
 */

const SVG_TAGS = new Set(["svg", "path", "rect", "text"]);

/**
 * An attribute whose value is `false` is left out.
 * @param {string} tag @param {Record<string, string | number | boolean>} attributes @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false) element.setAttribute(name, value === true ? "" : String(value));
  }
  element.append(...children.filter((child) => child !== null && child !== false));
  return element;
}

/**
 * @template {Element} T
 * @param {string} selector @param {new () => T} type @param {ParentNode} root @returns {T}
 */
export function findElement(selector, type, root = document) {
  const element = root.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`selector ${selector} matches no ${type.name}`);
  return element;
}

/**
 * Makes the children of `parent` equal to `children`. Unchanged nodes stay, so a refresh keeps the focus, the selection
 * and a click in progress. A node whose attributes change is replaced, so a click never lands on another row's button.
 * @param {Element} parent @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const oldChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const oldChild = oldChildren[index];
    if (!oldChild) parent.append(child);
    else if (oldChild.isEqualNode(child)) return;
    else if (oldChild instanceof Element && oldChild.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(oldChild, [...child.childNodes]);
    } else oldChild.replaceWith(child);
  });
  for (const oldChild of oldChildren.slice(children.length)) oldChild.remove();
}

/**
 * Calls `handleClick` with the value of any `<button name=NAME>` that is clicked inside `parent`.
 * @param {Element} parent @param {string} name @param {(value: string) => void} handleClick
 */
export function addButtonListener(parent, name, handleClick) {
  parent.addEventListener("click", ({ target }) => {
    if (target instanceof HTMLButtonElement && target.name === name) handleClick(target.value);
  });
}

/** @param {string[]} headings @param {Element} body */
export function createTable(headings, body) {
  const row = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  return createElement("div", { class: "table" }, createElement("table", {}, createElement("thead", {}, row), body));
}

/** @param {Record<string, string | number>} attributes @param {Child[][]} cells */
export function createRow(attributes, cells) {
  return createElement("tr", attributes, ...cells.map((cell) => createElement("td", {}, ...cell)));
}

/** @param {string} state an aircraft's mode or a command's state */
export function createBadge(state) {
  return createElement("span", { class: `badge ${state}` }, state.replace("_", " "));
}

/** @param {string} title @param {Child[]} children */
export function createPanel(title, ...children) {
  return createElement("section", { class: "panel" }, createElement("h2", {}, title), ...children);
}

/** @param {number | null} ageMs */
export function formatAge(ageMs) {
  return ageMs === null ? "no data" : `${(ageMs / 1000).toFixed(ageMs < 10_000 ? 1 : 0)} s`;
}
