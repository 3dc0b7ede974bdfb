// The aircraft view's controls.

import { HAZARD_LABELS, isFinal, isPermitted } from "./actions.js";
import { addButtonListener, createElement, createPanel } from "./dom.js";
import { confirmHazard } from "./hazards.js";
import { createOutcomeList } from "./outcomes.js";
import { confirmLargeChange, createSetpointForms } from "./setpoints.js";
import { generateId } from "./submissions.js";

/** @param {import("./main.js").Session} session @param {number} aircraft
 * @param {() => import("./api.js").AircraftDetail} getDetail */
export function createCommandPanel({ operator, store }, aircraft, getDetail) {
  const outcomes = createOutcomeList(store, (submission) => submission.aircraft === aircraft);
  let nextId = generateId();
  const nextIdElement = createElement("code", { id: "next-id" }, nextId);

  /** @param {string} action @param {number} [value] */
  function submitCommand(action, value) {
    store.submitCommands([{ aircraft, id: nextId }], action, value);
    nextIdElement.textContent = nextId = generateId();
    outcomes.renderOutcomes();
    outcomes.element.scrollIntoView({ block: "nearest" });
  }

  /** Pressing an action again while its outcome is open retries it, unless its inverse was sent in between.
   * @param {string} action */
  async function sendHazard(action) {
    const open = store
      .listSubmissions()
      .filter((other) => other.aircraft === aircraft && other.request.action === action)
      .find(({ outcome, isSuperseded }) => !isFinal(outcome.state) && !isSuperseded);
    if (!(await confirmHazard(store, aircraft, action, open?.request.id ?? nextId))) return;
    if (open) store.retrySubmission(open);
    else submitCommand(action);
    // A repeated Enter must not reach the action's button.
    outcomes.element.focus();
  }

  const getValueRange = (/** @type {string} */ action) => getDetail().setpoint_ranges[action];
  const { forms, message } = createSetpointForms(operator, getValueRange, async (quantity, value) => {
    const isConfirmed = await confirmLargeChange(store, getDetail(), quantity, value);
    if (isConfirmed) submitCommand(quantity.action, value);
    return isConfirmed;
  });
  const hazardButtons = Object.entries(HAZARD_LABELS).map(([value, label]) =>
    createElement("button", { class: "hazard", name: "hazard", value, disabled: !isPermitted(operator, value) }, label),
  );
  const element = createPanel(
    "Send a command",
    createElement("div", { class: "actions" }, ...forms, ...hazardButtons),
    message,
    createElement("p", { class: "muted" }, "Next command ID ", nextIdElement),
    outcomes.element,
  );
  addButtonListener(element, "hazard", sendHazard);
  return { element, renderOutcomes: outcomes.renderOutcomes };
}
