// The setpoint forms, for one aircraft or for several.

import { formatQuantity, getDifference, isPermitted, listQuantities } from "./actions.js";
import { requestConfirmation } from "./dialog.js";
import { createElement, findElement, formatAircraft } from "./dom.js";
import { InputError, parseSetpoint } from "./input.js";

/**
 * @typedef {import("./actions.js").Quantity} Quantity
 * @typedef {import("./api.js").Aircraft} Aircraft
 * @typedef {import("./submissions.js").SubmissionStore} SubmissionStore
 */

/**
 * `sendSetpoint` gets valid values only, and returns false if the operator went back.
 * @param {import("./api.js").Operator} operator
 * @param {(action: string) => import("./api.js").ValueRange | null | undefined} getValueRange
 * @param {(quantity: Quantity, value: number) => Promise<boolean>} sendSetpoint
 */
export function createSetpointForms(operator, getValueRange, sendSetpoint) {
  const message = createElement("p", { id: "setpoint-error", class: "alert critical", role: "alert" });

  /** @param {Quantity} quantity */
  function createForm(quantity) {
    const { action, label, unit } = quantity;
    const disabled = !isPermitted(operator, action);
    const attributes = { inputmode: "decimal", autocomplete: "off", "aria-describedby": message.id, disabled };
    const form = createElement(
      "form",
      { name: action },
      createElement("label", {}, `${label} (${unit})`, createElement("input", attributes)),
      createElement("button", { disabled, "aria-label": `Set ${label.toLowerCase()}` }, "Set"),
    );
    const input = findElement("input", HTMLInputElement, form);
    /** @param {string} text */
    const showError = (text) => {
      message.textContent = text;
      input.ariaInvalid = String(Boolean(text));
    };
    /** Whether a send emptied the field. A second click or Enter then finds nothing to send, which is no error. */
    let isSent = false;
    input.oninput = () => {
      isSent = false;
      showError("");
    };
    form.addEventListener("submit", async (event) => {
      event.preventDefault();
      if (isSent) return;
      try {
        showError("");
        isSent = await sendSetpoint(quantity, parseSetpoint(input.value, unit, getValueRange(action)));
        if (isSent) input.value = "";
      } catch (error) {
        if (!(error instanceof InputError)) throw error;
        showError(`${label} not sent: ${error.message}.`);
        message.scrollIntoView({ block: "nearest" });
      }
    });
    return form;
  }

  return { forms: listQuantities().map(createForm), message };
}

/** Returns the largest change from any setpoint that `value` may replace, or null if all are small.
 * @param {SubmissionStore} store @param {Aircraft} aircraft @param {Quantity} quantity @param {number} value */
function findLargeChange(store, { number, setpoints }, { action, field, unit, largeChange, period }, value) {
  if (!setpoints) return { number, size: 0, text: "a change from an unknown setpoint" };
  const getSize = (/** @type {number} */ reference) => Math.abs(getDifference(value, reference, period));
  const references = [setpoints[field], ...store.listPendingValues(number, action)];
  const [reference] = references.sort((first, second) => getSize(second) - getSize(first));
  const size = getSize(reference);
  if (size <= largeChange) return null;
  const changeText = `${getDifference(value, reference, period) > 0 ? "+" : "−"}${formatQuantity(size, unit)}`;
  const name = reference === setpoints[field] ? "the current" : "your earlier";
  return {
    number,
    size,
    text: `a change of ${changeText} from ${name} setpoint of ${formatQuantity(reference, unit)}`,
  };
}

/** Returns true without a dialog if the change is small.
 * @param {SubmissionStore} store @param {Aircraft} aircraft @param {Quantity} quantity @param {number} value */
export async function confirmLargeChange(store, aircraft, quantity, value) {
  const change = findLargeChange(store, aircraft, quantity, value);
  if (!change) return true;
  const { label, unit } = quantity;
  return requestConfirmation({
    title: `Set the ${label.toLowerCase()} of aircraft ${formatAircraft(aircraft.number)} to ${formatQuantity(value, unit)}?`,
    paragraphs: [createElement("p", {}, `This is ${change.text}.`)],
    confirmLabel: "Send",
  });
}

/** @param {SubmissionStore} store @param {Aircraft[]} selected @param {Quantity} quantity @param {number} value */
export function confirmGroupChange(store, selected, quantity, value) {
  const { label, unit } = quantity;
  const changes = selected.flatMap((aircraft) => findLargeChange(store, aircraft, quantity, value) ?? []);
  const [largest] = changes.sort((first, second) => second.size - first.size);
  const warning =
    largest &&
    `The change is large or unknown for ${changes.length} of ${selected.length} aircraft. ` +
      `For aircraft ${formatAircraft(largest.number)} it is ${largest.text}.`;
  return requestConfirmation({
    title: `Set the ${label.toLowerCase()} of ${selected.length} aircraft to ${formatQuantity(value, unit)}?`,
    paragraphs: [
      createElement("p", { class: "alert warning" }, warning ?? ""),
      createElement("p", {}, `Aircraft ${selected.map(({ number }) => formatAircraft(number)).join(", ")}.`),
    ],
    confirmLabel: "Send",
  });
}
