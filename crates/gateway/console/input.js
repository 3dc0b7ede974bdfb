// Parses what the operator types, identically in every browser and language.
//
// `<input type="number">` is not used: it drops characters that it does not expect, and reads `,` and `.` by the
// browser's language. Text that has two readings is an error here (journal/decisions/console-input.md).

import { formatQuantity } from "./actions.js";
import { formatUnit } from "./signals.js";

/** The message is for the operator. */
export class InputError extends Error {}

/** A third decimal is refused, because `3.500` is 3500 where the point groups thousands. */
const SETPOINT_PATTERN = /^-?\d+(\.\d{1,2})?$/;
/** A number that a gateway has written can have an exponent. */
const NUMBER_PATTERN = /^-?\d+(\.\d+)?(e[-+]?\d+)?$/;
const TIME_PATTERN = /^(\d{4}-\d\d-\d\d)(?:(?:T|\s+)(\d\d:\d\d)(:\d\d)?)?\s*(?:Z|UTC)?$/i;

/** @param {string} text @param {string} unit @param {{min: number, max: number} | null} [range] */
export function parseSetpoint(text, unit, range) {
  const trimmed = text.trim();
  if (!trimmed) throw new InputError("the field is empty; expected a number");
  if (!SETPOINT_PATTERN.test(trimmed)) {
    throw new InputError(
      `"${trimmed}" is not a plain number; expected digits with at most two decimals after a point, ` +
        "and no unit, comma or thousands separator",
    );
  }
  const value = Number(trimmed);
  if (range && (value < range.min || value > range.max)) {
    const [min, max] = [range.min, range.max].map((limit) => formatQuantity(limit, unit));
    throw new InputError(`${trimmed} is outside the range of ${min} to ${max}`);
  }
  return value;
}

/** Returns the JSON value of one argument. @param {import("./api.js").Field} field @param {string} text */
export function parseFieldValue(field, text) {
  const { variants, role, min, max, is_integer, is_optional } = field;
  const trimmed = text.trim();
  if (!trimmed && is_optional) return null;
  if (variants.length) {
    if (!trimmed) throw new InputError(`nothing is selected; expected one of ${variants.join(", ")}`);
    return variants.join() === "false,true" ? trimmed === "true" : trimmed;
  }
  if (role === "altitude" || role === "airspeed") return parseSetpoint(text, formatUnit(field), field);
  const value = NUMBER_PATTERN.test(trimmed) ? Number(trimmed) : NaN;
  if (value >= min && value <= max && (!is_integer || !/[.e]/.test(trimmed))) return value;
  throw new InputError(`"${trimmed}" is not ${is_integer ? "an integer" : "a number"} from ${min} to ${max}`);
}

/** Returns the first and last Unix millisecond of the UTC day, minute or second that `text` names.
 * @param {string} text */
export function parseTimeInterval(text) {
  const [, date, minute, second] = text.match(TIME_PATTERN) ?? [];
  const isoText = `${date}T${minute ?? "00:00"}${second ?? ":00"}.000Z`;
  const start = new Date(isoText);
  // The comparison also catches 30 February, which `Date` turns into a day in March.
  if (start.toJSON() !== isoText || start.getTime() < 0) {
    throw new InputError(`"${text}" is not a time; expected YYYY-MM-DD, optionally with HH:MM or HH:MM:SS`);
  }
  const durationMs = second ? 1000 : minute ? 60_000 : 86_400_000;
  return { firstMs: start.getTime(), lastMs: start.getTime() + durationMs - 1 };
}
