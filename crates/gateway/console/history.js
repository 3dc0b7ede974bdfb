// The command history: a table of commands with their stages, and the view that searches it.

import { MAX_TTL_MS, describeOutcome, describeRequest, isFinal, isPermitted, listActionNames } from "./actions.js";
import { getCommandPath, searchHistory } from "./api.js";
import { RETRY_DELAY_MS, getMessage, getStatus, sendRequest, waitForDelay } from "./connection.js";
import { addButtonListener, createAircraftLink, createBadge, createElement, formatNumbers, formatTime } from "./dom.js";
import { createFilterInput, createFilterSelect, createSearchView } from "./search.js";
import { createRow, createTable } from "./table.js";

/** @typedef {import("./api.js").Command} Command @typedef {import("./api.js").Operator} Operator */

const STATES = ["queued", "sent", "bound", "executed", "failed", "refused", "lost", "unknown"];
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

/** @param {import("./main.js").Session} session */
export function createHistoryTable({ operator, store }) {
  const emptyText = createElement("p", { class: "muted" });
  const incompleteNotice = createElement("p", { class: "incomplete", role: "status" });
  const cancelError = createElement("p", { class: "alert critical", role: "alert" });
  const table = createTable(
    HEADINGS,
    (/** @type {Command} */ { id }) => id,
    (command) => createCommandRow(command, operator),
  );
  let shownQuery = "";

  /** By command ID. @type {Map<string, string>} */
  const cancelErrors = new Map();

  /** @param {string} id @param {string} text */
  function showCancelError(id, text) {
    cancelErrors.set(id, text);
    cancelError.textContent = [...cancelErrors.values()].filter(Boolean).join(" ");
  }

  addButtonListener(table.element, "cancel", async (id) => {
    store.handleCancellation(id);
    const deadlineMs = performance.now() + MAX_TTL_MS;
    for (let canRetry = true; canRetry; await waitForDelay(RETRY_DELAY_MS)) {
      try {
        await sendRequest("DELETE", getCommandPath(id));
        return showCancelError(id, "");
      } catch (error) {
        const status = getStatus(error);
        canRetry = (status === 0 || status === 429 || status >= 500) && performance.now() < deadlineMs;
        showCancelError(
          id,
          `The cancellation of ${id} is not confirmed: ${getMessage(error)}.${canRetry ? " Retrying." : ""}`,
        );
      }
    }
  });

  /** Returns the `before` of the next page, or null at the end. @param {Record<string, string | number>} query */
  async function loadPage(query) {
    const { commands, next, incomplete_aircraft } = await searchHistory(query);
    table.showItems(commands, JSON.stringify(query) !== shownQuery);
    shownQuery = JSON.stringify(query);
    const noMatchText = next === null ? "No commands." : "No match yet; search older commands.";
    emptyText.textContent = commands.length || incomplete_aircraft.length ? "" : noMatchText;
    incompleteNotice.textContent = incomplete_aircraft.length
      ? `The history of aircraft ${formatNumbers(incomplete_aircraft)} is incomplete; commands may be missing.`
      : "";
    // A row that stays under the pointer after it has left the page must still get its outcome.
    for (const command of table.getShownItems()) {
      if (isFinal(command.state) || commands.includes(command)) continue;
      table.updateItems([await sendRequest("GET", getCommandPath(command.id))]);
    }
    return next;
  }

  return {
    element: createElement("div", { class: "history" }, table.element, emptyText, incompleteNotice, cancelError),
    loadPage,
  };
}

/** @param {import("./main.js").Session} session */
export function createHistoryView(session) {
  return createSearchView(createHistoryTable(session), "command", [
    createFilterInput("ID starts with", "search", { type: "search" }),
    createFilterSelect("Action", "action", listActionNames()),
    createFilterSelect("State", "state", STATES, "a cancelled command is refused or lost"),
    createFilterInput("Operator", "operator"),
  ]);
}
