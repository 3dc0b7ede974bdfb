// The aircraft view's controls.

import { hasSameTarget, isFinal, isPermitted, listFormActions, listHazards } from "./actions.js";
import { addButtonListener, createElement, createPanel, updateChildren } from "./dom.js";
import { confirmSetting, createActionForm } from "./forms.js";
import { confirmHazard } from "./hazards.js";
import { generateNonce } from "./ids.js";
import { createOutcomeList } from "./outcomes.js";
import { confirmLargeChange, createSetpointForms } from "./setpoints.js";

/** @typedef {import("./api.js").CommandValue} CommandValue */

/** @param {import("./main.js").Session} session @param {number} aircraft
 * @param {() => import("./api.js").AircraftDetail} getDetail */
export function createCommandPanel({ operator, store }, aircraft, getDetail) {
  const outcomes = createOutcomeList(store, (submission) => submission.aircraft === aircraft);
  let nonce = generateNonce();
  const nextIdElement = createElement("code", { id: "next-id" });

  function renderPanel() {
    updateChildren(nextIdElement, [new Text(store.createId(aircraft, nonce))]);
    outcomes.renderOutcomes();
  }

  /** @param {string} action @param {CommandValue} [value] */
  function submitCommand(action, value) {
    store.submitCommands([{ aircraft, nonce }], action, value);
    nonce = generateNonce();
    renderPanel();
    outcomes.element.scrollIntoView({ block: "nearest" });
  }

  /** Pressing an action again while its outcome is open retries it, unless its arguments differ or its inverse was sent
   * in between. Returns false if the operator went back. @param {string} action @param {CommandValue} [value] */
  async function sendHazard(action, value) {
    const request = { action, value };
    const open = store
      .listSubmissions()
      .filter((other) => other.aircraft === aircraft && hasSameTarget(other.request, request))
      .find(({ outcome, isSuperseded }) => !isFinal(outcome.state) && !isSuperseded);
    const id = open?.request.id ?? store.createId(aircraft, nonce);
    if (!(await confirmHazard(store, aircraft, request, id))) return false;
    if (open) store.retrySubmission(open);
    else submitCommand(action, value);
    // A repeated Enter must not reach the action's button.
    outcomes.element.focus();
    return true;
  }

  /** @param {import("./api.js").Action} action @param {CommandValue} value */
  async function sendSetting(action, value) {
    const confirmed = await confirmSetting(getDetail, action, value);
    if (confirmed) submitCommand(action.name, confirmed.value);
    return confirmed !== null;
  }

  const getValueRange = (/** @type {string} */ action) => getDetail().setpoint_ranges[action];
  const { forms, message } = createSetpointForms(operator, getValueRange, async (quantity, value) => {
    const isConfirmed = await confirmLargeChange(store, getDetail(), quantity, value);
    if (isConfirmed) submitCommand(quantity.action, value);
    return isConfirmed;
  });
  const hazardButtons = listHazards()
    .filter(({ shape }) => shape === "none")
    .map(({ name: value, label }) =>
      createElement(
        "button",
        { class: "hazard", name: "hazard", value, disabled: !isPermitted(operator, value) },
        label,
      ),
    );
  const actionForms = listFormActions().map((action) =>
    createActionForm(operator, action, (value) =>
      action.setting ? sendSetting(action, value) : sendHazard(action.name, value),
    ),
  );
  const element = createPanel(
    "Send a command",
    createElement("div", { class: "actions" }, ...forms, ...hazardButtons),
    message,
    createElement("div", { class: "action-forms" }, ...actionForms.map((form) => form.element)),
    createElement("p", { class: "muted" }, "Next command ID ", nextIdElement),
    outcomes.element,
  );
  addButtonListener(element, "hazard", sendHazard);
  const showSettings = () => actionForms.forEach((form) => form.showSetting(getDetail()));
  return { element, renderPanel, showSettings };
}
