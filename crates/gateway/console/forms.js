// The form of an action whose value is no single number: a mode, parameters, a table, or a non-repeatable action's arguments.

import { isPermitted } from "./actions.js";
import { requestLiveConfirmation } from "./dialog.js";
import { createElement, findElement, formatAircraft } from "./dom.js";
import { InputError, parseFieldValue } from "./input.js";
import { formatArgument, formatFieldName, formatUnit } from "./signals.js";

/**
 * @typedef {import("./api.js").Action} Action
 * @typedef {import("./api.js").CommandValue} CommandValue
 * @typedef {import("./api.js").Field} Field
 * @typedef {HTMLInputElement | HTMLSelectElement} Control
 */

/** A list starts with an empty option, so that no variant is sent unless it was selected.
 * @param {Field} field @param {Record<string, string | number | boolean>} attributes @param {unknown} [value] */
export function createFieldControl({ name, variants }, attributes, value) {
  const text = String(value ?? "");
  const options = ["", ...variants].map((variant) => createElement("option", { selected: variant === text }, variant));
  return /** @type {Control} */ (
    variants.length
      ? createElement("select", { ...attributes, name }, ...options)
      : createElement("input", { ...attributes, name, value: text, autocomplete: "off" })
  );
}

/** @param {Action} action @param {CommandValue} value @param {Field} field */
function getArgument({ shape }, value, { name }) {
  return shape === "single" ? value : value?.[name];
}

/** @param {Action} action @param {boolean} disabled */
function createArgumentControls(action, disabled) {
  const controls = action.arguments.map((field) => createFieldControl(field, { disabled }));
  /** The others follow the aircraft, so that a command doesn't revert another operator's change. @type {Set<Control>} */
  const edited = new Set();
  for (const control of controls) control.oninput = () => edited.add(control);

  /** @param {Field} field @param {number} index */
  function parseArgument(field, index) {
    try {
      return [field.name, parseFieldValue(field, controls[index].value)];
    } catch (error) {
      if (!(error instanceof InputError)) throw error;
      controls[index].focus();
      throw new InputError(`${formatFieldName(field).toLowerCase()}: ${error.message}`);
    }
  }

  return {
    elements: action.arguments.map((field, index) => {
      const unit = formatUnit(field) && ` (${formatUnit(field)})`;
      return createElement("label", {}, createElement("span", {}, formatFieldName(field) + unit), controls[index]);
    }),
    async readValue() {
      const entries = action.arguments.map(parseArgument);
      return action.shape === "single" ? entries[0][1] : Object.fromEntries(entries);
    },
    /** @param {CommandValue} current */
    showValue(current) {
      for (const [index, control] of controls.entries()) {
        const text = String(getArgument(action, current, action.arguments[index]) ?? "");
        if (!edited.has(control) && control.value !== text) control.value = text;
      }
    },
    discardEdits: () => edited.clear(),
  };
}

/** The gateway validates the rows. @param {Action} action @param {boolean} disabled */
function createFileControl(action, disabled) {
  const label = createElement(
    "label",
    {},
    `${action.label} (JSON file)`,
    createElement("input", { type: "file", accept: ".json", disabled }),
  );
  const input = findElement("input", HTMLInputElement, label);
  return {
    elements: [label],
    async readValue() {
      const file = input.files?.[0];
      if (!file) throw new InputError("no file is selected");
      const rows = await new Response(file).json().catch(() => null);
      if (!Array.isArray(rows)) throw new InputError(`${file.name} is not a JSON array of rows`);
      return rows;
    },
    showValue() {},
    discardEdits: () => void (input.value = ""),
  };
}

/** @param {import("./api.js").Aircraft["setpoints"]} setpoints @param {Action} action @param {CommandValue} value */
function describeChanges(setpoints, action, value) {
  const describeChange = (/** @type {Field} */ field) => {
    const values = [setpoints?.[String(action.setting)], value];
    const [before, after] = values.map((whole) => formatArgument(field, getArgument(action, whole, field)));
    if (!setpoints) return `${formatFieldName(field)}: from an unknown value to ${after}`;
    return before === after ? [] : `${formatFieldName(field)}: from ${before} to ${after}`;
  };
  const changes =
    action.shape === "table"
      ? [`${value.length} rows replace the current ones`]
      : action.arguments.flatMap(describeChange);
  return (changes.length ? changes : ["Nothing changes"]).map((text) => createElement("p", {}, `${text}.`));
}

/** Lists what `value` changes, and returns the value to send, or null if the operator went back. A field that it leaves
 * unchanged follows the aircraft while the dialog is open. A hazardous setting needs the aircraft's number typed.
 * @param {() => import("./api.js").Aircraft} getAircraft @param {Action} action @param {CommandValue} value */
export async function confirmSetting(getAircraft, action, value) {
  let { setpoints } = getAircraft();
  const [{ number }, initial] = [getAircraft(), setpoints?.[String(action.setting)]];

  function mergeValue() {
    setpoints = getAircraft().setpoints ?? setpoints;
    if (!initial || ["single", "table"].includes(action.shape)) return value;
    const current = setpoints?.[String(action.setting)];
    const selectField = (/** @type {Field} */ { name }) => (value[name] === initial[name] ? current : value)[name];
    return Object.fromEntries(action.arguments.map((field) => [field.name, selectField(field)]));
  }

  const content = {
    title: `Set the ${action.label.toLowerCase()} of aircraft ${formatAircraft(number)}?`,
    confirmLabel: "Send",
    aircraft: action.is_hazardous ? number : undefined,
  };
  const isConfirmed = await requestLiveConfirmation(content, () => {
    const merged = mergeValue();
    return describeChanges(setpoints, action, merged);
  });
  return isConfirmed ? { value: mergeValue() } : null;
}

/** `sendValue` gets valid values only, and returns false if the operator went back.
 * @param {import("./api.js").Operator} operator @param {Action} action
 * @param {(value: CommandValue) => Promise<boolean>} sendValue */
export function createActionForm(operator, action, sendValue) {
  const { name, label, setting, shape } = action;
  const disabled = !isPermitted(operator, name);
  const controls = (shape === "table" ? createFileControl : createArgumentControls)(action, disabled);
  const message = createElement("p", { class: "alert critical", role: "alert" });
  const button = setting
    ? createElement("button", { disabled }, `Set ${label.toLowerCase()}`)
    : createElement("button", { disabled, class: "hazard" }, label);
  const element = createElement("form", { name, class: "arguments" }, ...controls.elements, button, message);
  element.addEventListener("input", () => (message.textContent = ""));
  element.addEventListener("submit", async (event) => {
    event.preventDefault();
    try {
      message.textContent = "";
      if (!(await sendValue(await controls.readValue()))) return;
      controls.discardEdits();
      if (!setting) controls.showValue(null);
    } catch (error) {
      if (!(error instanceof InputError)) throw error;
      message.textContent = `${label} not sent: ${error.message}.`;
    }
  });

  /** @param {import("./api.js").Aircraft} aircraft */
  const showSetting = ({ setpoints }) => setting && controls.showValue(setpoints?.[setting]);
  return { element, showSetting };
}
