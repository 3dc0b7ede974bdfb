// The command history: a table of commands with their stages, and the view that searches it.

import { getCommandPath, getMessage, sendRequest } from "./api.js";
import { HAZARD_LABELS, describeRequest, isFinal, isPermitted } from "./command.js";
import { addButtonListener, createBadge, createElement, createRow, createTable, updateChildren } from "./dom.js";
import { QUANTITIES } from "./plot.js";

/** @typedef {import("./api.js").Command} Command @typedef {import("./api.js").Operator} Operator */

const STATES = ["queued", "sent", "bound", "executed", "refused", "lost", "unknown"];
const ACTIONS = [...QUANTITIES.map(({ action }) => action), ...Object.keys(HAZARD_LABELS)];

/** @param {number} timeUnixUs */
function formatTime(timeUnixUs) {
  return new Date(timeUnixUs / 1000).toISOString().slice(0, -1).replace("T", " ");
}

/** @param {Command} command */
function createStages({ stages }) {
  return stages.map(({ state, time_unix_us }, index) => {
    const delayMs = Math.round((time_unix_us - stages[0].time_unix_us) / 1000);
    const text = index ? `${state} +${delayMs.toLocaleString("en")}` : state;
    return createElement("span", { class: "stage", title: `${formatTime(time_unix_us)} UTC` }, text);
  });
}

/** @param {Command} command @param {Operator} operator */
function createCommandRow(command, operator) {
  const { id, aircraft, state, stages, reason, cancel_requested, cancelled_by, executed_frame } = command;
  const canCancel = !isFinal(state) && !cancel_requested && isPermitted(operator, command.action);
  const notes = [reason, cancel_requested && `cancellation requested by ${cancelled_by ?? "the gateway"}`];
  return createRow({ "data-id": id }, [
    [stages.length ? formatTime(stages[0].time_unix_us).slice(0, 19) : ""],
    [createElement("code", {}, createElement("bdi", {}, id))],
    [createElement("a", { href: `#/aircraft/${aircraft}` }, String(aircraft))],
    [describeRequest(command)],
    [createElement("span", { title: executed_frame === null ? false : `frame ${executed_frame}` }, createBadge(state))],
    [...createStages(command), createElement("p", { class: "muted" }, notes.filter(Boolean).join("; "))],
    [command.operator],
    [canCancel && createElement("button", { name: "cancel", value: id }, "Cancel")],
  ]);
}

/** @param {Operator} operator */
export function createHistoryTable(operator) {
  const rows = createElement("tbody");
  const emptyText = createElement("p", { class: "muted" });
  const cancelError = createElement("p", { class: "alert critical", role: "alert" });
  const table = createTable(["Time (UTC)", "ID", "Aircraft", "Command", "State", "Stages (ms)", "Operator", ""], rows);
  let latestRequestNumber = 0;

  addButtonListener(rows, "cancel", async (id) => {
    try {
      await sendRequest("DELETE", getCommandPath(id));
      cancelError.textContent = "";
    } catch (error) {
      cancelError.textContent = `The cancellation of ${id} is not confirmed: ${getMessage(error)}.`;
    }
  });

  /** Returns the `before` of the next page: null at the end, undefined if a later query has replaced this one.
   * @param {Record<string, string>} query @returns {Promise<number | null | undefined>} */
  async function loadPage(query) {
    const requestNumber = ++latestRequestNumber;
    /** @type {{commands: Command[], next: number | null}} */
    const { commands, next } = await sendRequest("GET", `commands?${new URLSearchParams(query)}`);
    if (requestNumber !== latestRequestNumber) return undefined;
    updateChildren(
      rows,
      commands.map((command) => createCommandRow(command, operator)),
    );
    emptyText.textContent = commands.length
      ? ""
      : next === null
        ? "No commands."
        : "No match yet; search older commands.";
    return next;
  }

  return { element: createElement("div", { class: "history" }, cancelError, table, emptyText), loadPage };
}

/** @param {string} name @param {string[]} values */
function createSelect(name, values) {
  const options = values.map((value) => createElement("option", {}, value));
  return createElement("select", { name }, createElement("option", { value: "" }, "any"), ...options);
}

/** @param {Operator} operator @returns {import("./dom.js").View} */
export function createHistoryView(operator) {
  const table = createHistoryTable(operator);
  const form = document.createElement("form");
  form.className = "filters";
  form.append(
    createElement("label", {}, "ID starts with", createElement("input", { name: "search", type: "search" })),
    createElement("label", {}, "Aircraft", createElement("input", { name: "aircraft", type: "number", min: 0 })),
    createElement("label", {}, "Action", createSelect("action", ACTIONS)),
    createElement("label", {}, "State", createSelect("state", STATES)),
    createElement("label", {}, "Operator", createElement("input", { name: "operator" })),
  );
  const pager = createElement("footer");
  /** The `before` of each page after the first, up to the one shown. @type {string[]} */
  let cursors = [];

  async function refresh() {
    const entries = [...new FormData(form), ["before", cursors.at(-1)]].filter(([, value]) => value);
    const next = await table.loadPage(Object.fromEntries(entries));
    if (next === undefined) return;
    updateChildren(pager, [
      createElement("button", { name: "newer", disabled: !cursors.length }, "Newer"),
      createElement("button", { name: "older", value: next ?? "", disabled: next === null }, "Older"),
    ]);
  }

  /** @param {string[]} newCursors */
  function showPage(newCursors) {
    cursors = newCursors;
    pager.replaceChildren();
    // The periodic refresh repeats the query and reports its error.
    refresh().catch(() => {});
  }

  form.oninput = () => showPage([]);
  form.onsubmit = (event) => event.preventDefault();
  addButtonListener(pager, "newer", () => showPage(cursors.slice(0, -1)));
  addButtonListener(pager, "older", (cursor) => showPage([...cursors, cursor]));
  const element = createElement("section", { class: "panel" }, form, table.element, pager);
  return { element, refreshPeriodMs: 1000, eventTypes: ["command"], refresh };
}
