// The setpoint forms, for one aircraft or for several.

import { QUANTITIES, formatQuantity, getDifference, isPermitted } from "./actions.js";
import { requestConfirmation } from "./dialog.js";
import { createElement, findElement } from "./dom.js";
import { InputError, parseSetpoint } from "./input.js";

/** @typedef {import("./actions.js").Quantity} Quantity */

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
    input.oninput = () => showError("");
    form.addEventListener("submit", async (event) => {
      event.preventDefault();
      try {
        showError("");
        if (await sendSetpoint(quantity, parseSetpoint(input.value, unit, getValueRange(action)))) input.value = "";
      } catch (error) {
        if (!(error instanceof InputError)) throw error;
        showError(`${label} not sent: ${error.message}.`);
        message.scrollIntoView({ block: "nearest" });
      }
    });
    return form;
  }

  return { forms: QUANTITIES.map(createForm), message };
}

/** Returns null if the change is small.
 * @param {Quantity} quantity @param {number} value
 * @param {number | undefined} currentValue the aircraft's setpoint, if it is known */
function describeLargeChange({ unit, largeChange, period }, value, currentValue) {
  if (currentValue === undefined) return "a change from an unknown setpoint";
  const change = getDifference(value, currentValue, period);
  if (Math.abs(change) <= largeChange) return null;
  const changeText = `${change > 0 ? "+" : "−"}${formatQuantity(Math.abs(change), unit)}`;
  return `a change of ${changeText} from the current setpoint of ${formatQuantity(currentValue, unit)}`;
}

/** Returns true without a dialog if the change is small.
 * @param {number} aircraft @param {Quantity} quantity @param {number} value @param {number | undefined} currentValue */
export async function confirmLargeChange(aircraft, quantity, value, currentValue) {
  const change = describeLargeChange(quantity, value, currentValue);
  if (!change) return true;
  return requestConfirmation({
    title: `Set the ${quantity.label.toLowerCase()} of aircraft ${aircraft} to ${formatQuantity(value, quantity.unit)}?`,
    paragraphs: [createElement("p", {}, `This is ${change}.`)],
    confirmLabel: "Send",
  });
}

/** @param {import("./api.js").Aircraft[]} selected @param {Quantity} quantity @param {number} value */
export function confirmGroupChange(selected, quantity, value) {
  const { field, label, unit, period } = quantity;
  const changes = selected.flatMap(({ number, setpoints }) => {
    const text = describeLargeChange(quantity, value, setpoints?.[field]);
    const size = setpoints ? Math.abs(getDifference(value, setpoints[field], period)) : 0;
    return text ? { number, text, size } : [];
  });
  const [largest] = changes.sort((first, second) => second.size - first.size);
  const warning =
    largest &&
    `The change is large or unknown for ${changes.length} of ${selected.length} aircraft. ` +
      `For aircraft ${largest.number} it is ${largest.text}.`;
  return requestConfirmation({
    title: `Set the ${label.toLowerCase()} of ${selected.length} aircraft to ${formatQuantity(value, unit)}?`,
    paragraphs: [
      createElement("p", { class: "alert warning" }, warning ?? ""),
      createElement("p", {}, `Aircraft ${selected.map(({ number }) => number).join(", ")}.`),
    ],
    confirmLabel: "Send",
  });
}
