// Builds and updates the page. Strings only ever become text nodes or attribute values, so an ID cannot become markup.

/** @typedef {Node | string | null | false} Child */

const SVG_TAGS = new Set(["svg", "path", "rect", "text"]);
const DOUBLE_CLICK_INTERVAL_MS = 500;
const DOUBLE_CLICK_RADIUS_PX = 12;
const MAX_LISTED_COUNT = 10;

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

/** @param {Node} node */
function getKey(node) {
  return node instanceof Element ? node.getAttribute("data-key") : null;
}

/** Makes `target` equal to `source`, and returns it; returns `source` if it has to replace `target`.
 * @param {Node | undefined} target @param {Node} source */
function updateNode(target, source) {
  if (target?.isEqualNode(source)) return target;
  if (!(target instanceof Element && source instanceof Element && target.tagName === source.tagName)) return source;
  for (const name of target.getAttributeNames()) if (!source.hasAttribute(name)) target.removeAttribute(name);
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  if (target instanceof HTMLInputElement) target.checked = target.defaultChecked;
  updateChildren(target, [...source.childNodes]);
  return target;
}

/**
 * Makes the children of `parent` equal to `children`. Elements are updated in place, so a refresh keeps the focus, the
 * selection and a click in progress. One with a `data-key` is only ever updated from a child with the same key, so a
 * row's button never starts to act on another row.
 * @param {Element} parent @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const oldNodes = new Map([...parent.childNodes].map((node, index) => [getKey(node) ?? index, node]));
  const nodes = children.map((child, index) => updateNode(oldNodes.get(getKey(child) ?? index), child));
  const retainedNodes = new Set(nodes);
  for (const node of oldNodes.values()) if (!retainedNodes.has(node)) node.remove();
  const focused = document.activeElement;
  let nextNode = parent.firstChild;
  for (const node of nodes) {
    if (node === nextNode) nextNode = nextNode.nextSibling;
    else parent.insertBefore(node, nextNode);
  }
  // Moving an element takes the focus from it.
  if (focused instanceof HTMLElement && focused !== document.activeElement) focused.focus({ preventScroll: true });
}

/**
 * Ignores the second click of a double click if the first one put another element under the pointer.
 * The event's `detail` is no help: Firefox restarts that count when the element changes.
 */
export function ignoreMisdirectedClicks() {
  /** @type {MouseEvent | null} */
  let previous = null;
  let isMisdirected = false;
  /** @param {MouseEvent} event */
  const filterEvent = (event) => {
    if (event.type === "mousedown") {
      isMisdirected =
        previous !== null &&
        event.target !== previous.target &&
        event.timeStamp - previous.timeStamp < DOUBLE_CLICK_INTERVAL_MS &&
        Math.hypot(event.x - previous.x, event.y - previous.y) < DOUBLE_CLICK_RADIUS_PX;
      if (!isMisdirected) previous = event;
    }
    // A click by the keyboard has a `detail` of 0.
    if (!isMisdirected || event.detail === 0) return;
    event.preventDefault();
    event.stopPropagation();
  };
  document.addEventListener("mousedown", filterEvent, { capture: true });
  document.addEventListener("click", filterEvent, { capture: true });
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

/** By aircraft number. @type {Map<number, string | null>} */
let tailNumbers = new Map();

/** @param {import("./api.js").Aircraft[]} fleet */
export function setTailNumbers(fleet) {
  tailNumbers = new Map(fleet.map(({ number, tail_number }) => [number, tail_number]));
}

/** Returns "7", or "7 (N412GF)". @param {number} number */
export function formatAircraft(number, tailNumber = tailNumbers.get(number)) {
  return tailNumber ? `${number} (${tailNumber})` : `${number}`;
}

/** @param {number} number */
export function createAircraftLink(number) {
  return createElement("a", { href: `#/aircraft/${number}` }, `Aircraft ${formatAircraft(number)}`);
}

/** Returns the URL of the flight around a past time. @param {number} number @param {number} timeUnixMs */
export function getFlightUrl(number, timeUnixMs) {
  return `#/aircraft/${number}?time=${formatTime(timeUnixMs).replace(" ", "T")}`;
}

/** @param {string} state an aircraft's mode, a command's state or an event's kind */
export function createBadge(state) {
  return createElement("span", { class: `badge ${state}` }, state.replaceAll("_", " "));
}

/** @param {string} title @param {Child[]} children */
export function createPanel(title, ...children) {
  return createElement("section", { class: "panel" }, createElement("h2", {}, title), ...children);
}

/** @param {string} text */
export function createNotFoundPanel(text) {
  return createPanel("Not found", `${text} `, createElement("a", { href: "#/" }, "Show the fleet"));
}

/** @param {number[]} numbers */
export function formatNumbers(numbers) {
  const omittedCount = numbers.length - MAX_LISTED_COUNT;
  return numbers.slice(0, MAX_LISTED_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

/** Returns `YYYY-MM-DD HH:MM:SS` in UTC. @param {number} timeUnixMs */
export function formatTime(timeUnixMs) {
  return new Date(timeUnixMs).toISOString().slice(0, 19).replace("T", " ");
}

/** @param {number | null} earlierAgeMs the age at `timeMs` @param {number} timeMs on the clock of `performance.now()` */
export function formatAge(earlierAgeMs, timeMs = performance.now()) {
  if (earlierAgeMs === null) return "no data";
  const ageMs = earlierAgeMs + performance.now() - timeMs;
  return `${(ageMs / 1000).toFixed(ageMs < 10_000 ? 1 : 0)} s`;
}
