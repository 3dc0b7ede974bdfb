// The signals of the gateway's dictionary.

/** @typedef {import("./api.js").Field} Field @typedef {"samples" | "output" | "telemetry"} Source a key of the status */

/** @type {Record<Source, Field[]>} */
let fields = { samples: [], output: [], telemetry: [] };

/** @param {{sensor_fields: Field[], output_fields: Field[], telemetry_fields: Field[]}} dictionary */
export function storeFields({ sensor_fields, output_fields, telemetry_fields }) {
  fields = { samples: sensor_fields, output: output_fields, telemetry: telemetry_fields };
}

/** @param {Source} source */
export function listFields(source) {
  return fields[source];
}

/** @param {Field} field */
export function formatFieldName({ name }) {
  return name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");
}

/** @param {{unit: string | null}} field */
export function formatUnit({ unit }) {
  return unit === "deg" || unit === "degrees" ? "°" : (unit ?? "");
}

/** Resolves about a thousandth of the field's range, and a position to a meter. @param {Field} field */
export function countDecimals({ min, max, role, is_integer }) {
  if (role === "latitude" || role === "longitude") return 5;
  return is_integer ? 0 : Math.min(12, Math.max(0, Math.ceil(3 - Math.log10(max - min))));
}

/** @param {Field} field @param {number | null | undefined} value */
export function formatFieldValue(field, value) {
  if (value == null) return "no data";
  const unit = formatUnit(field);
  return field.variants[value] ?? `${value.toFixed(countDecimals(field))}${unit === "°" ? "" : " "}${unit}`.trim();
}

/** Shows every digit of a command's argument. @param {Field | undefined} field @param {unknown} value */
export function formatArgument(field, value) {
  const unit = field ? formatUnit(field) : "";
  return value == null ? "none" : `${value}${unit === "°" ? "" : " "}${unit}`.trim();
}
