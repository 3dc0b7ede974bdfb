// Which signals are plotted: each setpoint, the law's telemetry, and those that the operator selects.

import { formatQuantity, getAction, listQuantities } from "./actions.js";
import { addButtonListener, createElement, createPanel, updateChildren } from "./dom.js";
import { getRoute, storeParameters } from "./route.js";
import { countDecimals, formatFieldName, formatFieldValue, listFields } from "./signals.js";

/** @typedef {import("./plot.js").Series} Series @typedef {import("./signals.js").Source} Source */

/** @type {[Source, string][]} */
const SOURCES = [
  ["samples", "Sensors"],
  ["output", "Outputs"],
  ["telemetry", "Telemetry"],
];

/** @param {Source} source @param {import("./api.js").Field} field @returns {Series} */
function describeField(source, field) {
  return {
    source,
    field: field.name,
    label: formatFieldName(field),
    minSpan: field.is_integer ? 3 : 20 / 10 ** countDecimals(field),
    period: field.is_wrapping ? field.max - field.min : undefined,
    variants: field.variants,
    formatValue: (value) => formatFieldValue(field, value),
  };
}

/** A setpoint's sensor field has its name, or else its role. @returns {Series[]} */
function listSetpointSeries() {
  return listQuantities().map(({ field: name, action, label, unit, minSpan, period }) => {
    const [fields, role] = [listFields("samples"), getAction(action)?.role];
    const sensor = fields.find((field) => field.name === name) ?? fields.find((field) => role && field.role === role);
    const formatValue = (/** @type {number} */ value) => formatQuantity(minSpan < 5 ? value : Math.round(value), unit);
    return {
      source: "samples",
      field: sensor?.name ?? name,
      label,
      minSpan,
      period,
      formatValue,
      setpoint: { name, unit },
    };
  });
}

/** Returns those of which the gateway stores points. */
export function listStoredSeries() {
  return [...listSetpointSeries(), ...listFields("telemetry").map((field) => describeField("telemetry", field))];
}

export function listLiveSeries() {
  const keys = getRoute().parameters.getAll("plot");
  const selected = SOURCES.flatMap(([source]) =>
    listFields(source).flatMap((field) =>
      keys.includes(`${source}.${field.name}`) ? describeField(source, field) : [],
    ),
  );
  return [...listSetpointSeries(), ...selected];
}

/** Shows every signal's value on a button that toggles its plot. */
export function createSignalPanel() {
  const list = createElement("div", { class: "signals" });
  addButtonListener(list, "plot", (key) => {
    const keys = getRoute().parameters.getAll("plot");
    const toggled = keys.includes(key) ? keys.filter((other) => other !== key) : [...keys, key];
    storeParameters(new URLSearchParams(toggled.map((key) => ["plot", key])));
  });

  /** @param {import("./api.js").AircraftDetail | null} detail null if it is too old to show */
  function renderSignals(detail) {
    const keys = getRoute().parameters.getAll("plot");
    const groups = SOURCES.map(([source, title]) => {
      const buttons = listFields(source).map((field) => {
        const value = `${source}.${field.name}`;
        const reading = createElement("span", {}, formatFieldValue(field, detail?.[source][field.name]));
        const attributes = { name: "plot", value, title: "Plot it", "aria-pressed": String(keys.includes(value)) };
        return createElement("button", attributes, createElement("span", {}, field.name), reading);
      });
      return buttons.length ? [createElement("p", { class: "muted" }, title), ...buttons] : [];
    });
    updateChildren(list, groups.flat());
  }

  return { element: createPanel("Signals", list), renderSignals };
}
