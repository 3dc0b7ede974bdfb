// The command history: a table of commands with their stages, and the view that searches it.

import { HAZARD_LABELS, QUANTITIES, describeOutcome, describeRequest, isFinal, isPermitted } from "./actions.js";
import { getCommandPath, searchHistory } from "./api.js";
import { getMessage, getStatus, sendRequest } from "./connection.js";
import {
  addButtonListener,
  createAircraftLink,
  createBadge,
  createElement,
  formatTime,
  updateChildren,
} from "./dom.js";
import { InputError, parseAircraftNumber, parseTimeInterval } from "./input.js";
import { notifyPolls } from "./polling.js";
import { bindFilterForm, getRoute, storeParameters } from "./route.js";
import { createRow, createTable } from "./table.js";

/** @typedef {import("./api.js").Command} Command @typedef {import("./api.js").Operator} Operator */

const STATES = ["queued", "sent", "bound", "executed", "failed", "refused", "lost", "unknown"];
const ACTIONS = [...QUANTITIES.map(({ action }) => action), ...Object.keys(HAZARD_LABELS)];
const HEADINGS = ["Time (UTC)", "ID", "Aircraft", "Command", "State", "Cause and stages (ms)", "Operator", ""];

/** @param {Command} command */
function createStages({ stages }) {
  return stages.map(({ state, time_unix_us }, index) => {
    const delayMs = Math.round((time_unix_us - stages[0].time_unix_us) / 1000);
    const text = index ? `${state} +${delayMs}` : state;
    return createElement("span", { class: "stage", title: `${formatTime(time_unix_us / 1000)} UTC` }, text);
  });
}

/** @param {Command} command */
function describeFrames({ first_bound_frame, bound_frame, executed_frame }) {
  const frames = { "first bound to": first_bound_frame, "bound to": bound_frame, "executed in": executed_frame };
  return Object.entries(frames)
    .flatMap(([text, frame]) => (frame == null ? [] : `${text} frame ${frame}`))
    .join(", ");
}

/** @param {Command} command @param {Operator} operator */
function createCommandRow(command, operator) {
  const { id, state, stages } = command;
  const { label, note } = describeOutcome(command);
  const canCancel = !isFinal(state) && !command.cancel_requested && isPermitted(operator, command.action);
  const cells = {
    time: [stages.length ? formatTime(stages[0].time_unix_us / 1000) : ""],
    id: [createElement("code", {}, createElement("bdi", {}, id))],
    aircraft: [createAircraftLink(command.aircraft)],
    command: [describeRequest(command)],
    state: [createElement("span", { title: describeFrames(command) }, createBadge(label))],
    stages: [createElement("p", {}, note), ...createStages(command)],
    operator: [command.operator],
    cancel: [canCancel && createElement("button", { name: "cancel", value: id }, "Cancel")],
  };
  return createRow(id, { "data-id": id }, cells);
}

/** @param {Operator} operator */
export function createHistoryTable(operator) {
  const emptyText = createElement("p", { class: "muted" });
  const cancelError = createElement("p", { class: "alert critical", role: "alert" });
  const table = createTable(
    HEADINGS,
    (/** @type {Command} */ { id }) => id,
    (command) => createCommandRow(command, operator),
  );
  let shownQuery = "";

  addButtonListener(table.element, "cancel", async (id) => {
    try {
      await sendRequest("DELETE", getCommandPath(id));
      cancelError.textContent = "";
    } catch (error) {
      cancelError.textContent = `The cancellation of ${id} is not confirmed: ${getMessage(error)}.`;
    }
  });

  /** Returns the `before` of the next page, or null at the end. @param {Record<string, string | number>} query */
  async function loadPage(query) {
    const { commands, next } = await searchHistory(query);
    table.showItems(commands, JSON.stringify(query) !== shownQuery);
    shownQuery = JSON.stringify(query);
    const noMatchText = next === null ? "No commands." : "No match yet; search older commands.";
    emptyText.textContent = commands.length ? "" : noMatchText;
    // A row that stays under the pointer after it has left the page must still get its outcome.
    for (const command of table.getShownItems()) {
      if (isFinal(command.state) || commands.includes(command)) continue;
      table.updateItems([await sendRequest("GET", getCommandPath(command.id))]);
    }
    return next;
  }

  return { element: createElement("div", { class: "history" }, table.element, emptyText, cancelError), loadPage };
}

/** Converts the URL's parameters to the API's. @param {URLSearchParams} parameters */
function parseFilters(parameters) {
  const getText = (/** @type {string} */ name) => parameters.getAll(name).at(-1)?.trim() ?? "";
  /** @type {Record<string, string | number>} */
  const query = {};
  for (const name of ["search", "action", "state", "operator", "before"].filter(getText)) query[name] = getText(name);
  if (getText("aircraft")) query.aircraft = parseAircraftNumber(getText("aircraft"));
  if (getText("since")) query.since_ms = parseTimeInterval(getText("since")).firstMs;
  if (getText("until")) query.until_ms = parseTimeInterval(getText("until")).lastMs;
  return query;
}

function createFilterForm() {
  /** @param {string} label @param {string} name @param {Record<string, string>} [attributes] */
  const createInput = (label, name, attributes) =>
    createElement("label", {}, label, createElement("input", { name, autocomplete: "off", ...attributes }));
  /** @param {string} label @param {string} name @param {string[]} values */
  const createSelect = (label, name, values) => {
    const options = ["", ...values].map((value) => createElement("option", { value }, value || "any"));
    return createElement("label", {}, label, createElement("select", { name }, ...options));
  };
  const placeholder = "YYYY-MM-DD HH:MM";
  return createElement(
    "form",
    { class: "filters", role: "search" },
    createInput("ID starts with", "search", { type: "search" }),
    createInput("Aircraft", "aircraft", { inputmode: "numeric" }),
    createSelect("Action", "action", ACTIONS),
    createSelect("State", "state", STATES),
    createInput("From (UTC)", "since", { placeholder }),
    createInput("To (UTC)", "until", { placeholder }),
    createInput("Operator", "operator"),
  );
}

/** @param {import("./main.js").Session} session @returns {import("./main.js").View} */
export function createHistoryView({ operator }) {
  const table = createHistoryTable(operator);
  const form = createFilterForm();
  const filterError = createElement("p", { class: "alert warning", role: "status" });
  const pager = createElement("footer");

  async function refreshView() {
    const { parameters } = getRoute();
    let next = null;
    try {
      next = await table.loadPage(parseFilters(parameters));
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

  const requestRefresh = () => notifyPolls("command");
  bindFilterForm(form, requestRefresh);
  addButtonListener(pager, "page", (parameters) => {
    storeParameters(new URLSearchParams(parameters));
    requestRefresh();
  });
  const element = createElement("section", { class: "panel" }, form, filterError, table.element, pager);
  return { element, poll: { periodMs: 1000, eventType: "command", sendRequests: refreshView } };
}
