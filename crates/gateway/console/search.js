// A view that searches stored commands or events. The URL holds its filters and its page.

import { getMessage, getStatus } from "./connection.js";
import { addButtonListener, createElement, updateChildren } from "./dom.js";
import { InputError, parseTimeInterval } from "./input.js";
import { notifyPolls } from "./polling.js";
import { bindFilterForm, getRoute, storeParameters } from "./route.js";

/** @typedef {import("./api.js").Query} Query @typedef {{name: string, element: Element, validateValue?: (text: string) => void}} Filter */

const PAGE_ROW_COUNT = 50;

/** Converts the URL's parameters to the API's.
 * @param {URLSearchParams} parameters @param {Filter[]} filters those that both have in the same form */
function parseFilters(parameters, filters) {
  const getRawText = (/** @type {string} */ name) => parameters.getAll(name).at(-1) ?? "";
  const getText = (/** @type {string} */ name) => getRawText(name).trim();
  /** @type {Query} */
  const query = { limit: PAGE_ROW_COUNT };
  // An ID can start with a space, so only the gateway can tell which spaces to ignore.
  for (const { name, validateValue } of filters.filter(({ name }) => getRawText(name))) {
    validateValue?.(getText(name));
    query[name] = validateValue ? getText(name) : getRawText(name);
  }
  if (!/^(\d{0,18}|((\d{0,18}|end),){2,}[0-9a-f]+)$/.test(getText("before")))
    throw new InputError(`"${getText("before")}" is not a page position`);
  if (getText("before")) query.before = getText("before");
  if (getText("aircraft")) query.aircraft = getText("aircraft");
  if (getText("since")) query.since_ms = parseTimeInterval(getText("since")).firstMs;
  if (getText("until")) query.until_ms = parseTimeInterval(getText("until")).lastMs;
  return query;
}

/** @param {string} label @param {string} name @param {Record<string, string>} [attributes] @returns {Filter} */
export function createFilterInput(label, name, attributes) {
  const input = createElement("input", { name, autocomplete: "off", ...attributes });
  return { name, element: createElement("label", {}, label, input) };
}

/** @param {string} label @param {string} name @param {string[]} values @param {string} [hint]
 * @returns {Filter} */
export function createFilterSelect(label, name, values, hint) {
  const options = ["", ...values].map((value) =>
    createElement("option", { value }, value.replaceAll("_", " ") || "any"),
  );
  /** The URL can hold any text. @param {string} text */
  const validateValue = (text) => {
    const message = `${name} is "${text}"; expected one of ${values.join(", ")}${hint ? ` (${hint})` : ""}`;
    if (!values.includes(text)) throw new InputError(message);
  };
  const element = createElement("label", {}, label, createElement("select", { name }, ...options));
  return { name, element, validateValue };
}

/**
 * @param {{element: Element, loadPage: (query: Query) => Promise<number | null>}} table
 * @param {string} eventType the stream's event after which the table is loaded again
 * @param {Filter[]} ownFilters those besides the aircraft and the times @returns {import("./main.js").View}
 */
export function createSearchView(table, eventType, ownFilters) {
  const placeholder = "YYYY-MM-DD HH:MM";
  const filters = [
    createFilterInput("Aircraft", "aircraft"),
    ...ownFilters,
    createFilterInput("From (UTC)", "since", { placeholder }),
    createFilterInput("To (UTC)", "until", { placeholder }),
  ];
  const form = createElement("form", { class: "filters", role: "search" }, ...filters.map(({ element }) => element));
  const filterError = createElement("p", { class: "alert warning", role: "status" });
  const pager = createElement("footer");

  async function refreshView() {
    const { parameters } = getRoute();
    let next = null;
    try {
      next = await table.loadPage(parseFilters(parameters, ownFilters));
      filterError.textContent = "";
    } catch (error) {
      if (!(error instanceof InputError) && getStatus(error) !== 400) throw error;
      filterError.textContent = `Invalid filter: ${getMessage(error)}.`;
    }
    table.element.toggleAttribute("hidden", Boolean(filterError.textContent));
    // The URL has the `before` of each page after the first, up to the one shown.
    const filters = [...parameters].filter(([name]) => name !== "before");
    const cursors = [...parameters].filter(([name]) => name === "before");
    /** @param {string} label @param {string[][]} pageCursors @param {boolean} disabled */
    const createButton = (label, pageCursors, disabled) => {
      const value = String(new URLSearchParams([...filters, ...pageCursors]));
      return createElement("button", { name: "page", value, disabled }, label);
    };
    updateChildren(pager, [
      createButton("Newer", cursors.slice(0, -1), !cursors.length),
      createButton("Older", [...cursors, ["before", String(next)]], next === null),
    ]);
  }

  const requestRefresh = () => notifyPolls(eventType);
  bindFilterForm(form, requestRefresh);
  addButtonListener(pager, "page", (parameters) => {
    storeParameters(new URLSearchParams(parameters));
    requestRefresh();
  });
  const element = createElement("section", { class: "panel" }, form, filterError, table.element, pager);
  return { element, poll: { periodMs: 1000, eventType, sendRequests: refreshView } };
}
