// A table whose rows keep their positions while the pointer or the keyboard's focus is in it.

import { createElement, updateChildren } from "./dom.js";

/** `key` identifies the row across updates. `cells` maps each cell's class to its content.
 * @param {string | number} key @param {Record<string, string | number>} attributes
 * @param {Record<string, import("./dom.js").Child[]>} cells */
export function createRow(key, attributes, cells) {
  const elements = Object.entries(cells).map(([name, cell]) => createElement("td", { class: name }, ...cell));
  return createElement("tr", { "data-key": key, ...attributes }, ...elements);
}

/**
 * @template Item
 * @param {string[]} headings @param {(item: Item) => string | number} getKey
 * @param {(item: Item) => Element} createItemRow
 */
export function createTable(headings, getKey, createItemRow) {
  const body = createElement("tbody");
  const notice = createElement("p", { class: "order-notice" });
  const headingRow = createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading)));
  const table = createElement("table", {}, createElement("thead", {}, headingRow), body);
  /** @type {Item[]} */
  let latestItems = [];
  /** @type {Item[]} */
  let shownItems = [];
  // `:hover` is not used, because it stays set after a tap on a touch screen.
  let hasPointer = false;

  /** @param {boolean} canHoldOrder */
  function renderRows(canHoldOrder) {
    const isHeld = canHoldOrder && (hasPointer || body.querySelector(":focus-visible") !== null);
    // Fixing the rows' heights keeps a longer text from moving the rows below it.
    body.style.gridTemplateRows = isHeld ? body.style.gridTemplateRows || getComputedStyle(body).gridTemplateRows : "";
    if (!isHeld) shownItems = latestItems;
    updateChildren(body, shownItems.map(createItemRow));
    const isOutdated = String(shownItems.map(getKey)) !== String(latestItems.map(getKey));
    notice.textContent = isOutdated ? "Leave the table to see new rows and the current order." : "";
  }

  /** Replaces the content of the shown rows that `items` has a newer version of. @param {Item[]} items */
  function updateItems(items) {
    const itemsByKey = new Map(items.map((item) => [getKey(item), item]));
    shownItems = shownItems.map((item) => itemsByKey.get(getKey(item)) ?? item);
  }

  /** @param {Item[]} items @param {boolean} isNewQuery true if the operator asked for other rows */
  function showItems(items, isNewQuery) {
    latestItems = items;
    updateItems(items);
    renderRows(!isNewQuery);
  }

  body.onpointerenter = body.onpointerleave = ({ type }) => {
    hasPointer = type === "pointerenter";
    // A tap's click follows its `pointerleave`.
    setTimeout(() => renderRows(true));
  };
  const element = createElement("div", { class: "table" }, notice, table);
  return { element, showItems, updateItems, getShownItems: () => shownItems };
}
