// The actions of the gateway's dictionary, and how the console describes commands and their outcomes.

import { formatArgument, formatUnit } from "./signals.js";

/**
 * @typedef {{action: string, value?: import("./api.js").CommandValue}} Request
 * @typedef {{field: string, action: string, label: string, unit: string, largeChange: number, minSpan: number,
 *   period?: number}} Quantity
 *   A change above `largeChange` needs a confirmation. `minSpan` keeps sensor noise from filling the plot. An angle
 *   has a `period`.
 */

/** No command can execute later than this after its acceptance. */
export const MAX_TTL_MS = 120_000;

/** A plot spans at least this fraction of a large change. */
const MIN_SPAN_FRACTION = 0.2;
const SHOWN_DIGEST_LENGTH = 8;

/** @type {import("./api.js").Action[]} */
let actions = [];

/** @param {{actions: import("./api.js").Action[]}} dictionary */
export function storeDictionary(dictionary) {
  actions = dictionary.actions;
}

/** The history can have actions that this build lacks. @param {string} name */
export function getAction(name) {
  return actions.find((action) => action.name === name);
}

/** @param {string} role */
export function findActionWithRole(role) {
  return actions.find((action) => action.role === role);
}

export function listActionNames() {
  return actions.map(({ name }) => name);
}

/** Returns the non-repeatable actions. */
export function listHazards() {
  return actions.filter(({ setting }) => !setting);
}

/** Returns the actions whose value is neither absent nor a setpoint's one number. */
export function listFormActions() {
  return actions.filter(({ setpoint, shape }) => !setpoint && shape !== "none");
}

/** @returns {Quantity[]} */
export function listQuantities() {
  return actions.flatMap(({ name, label, setpoint }) => {
    if (!setpoint) return [];
    const { field, range, period, confirmation_threshold: largeChange } = setpoint;
    const [unit, minSpan] = [formatUnit(range), largeChange * MIN_SPAN_FRACTION];
    return { field, action: name, label, unit, largeChange, minSpan, period: period ?? undefined };
  });
}

/** @param {string} name */
export function isHazard(name) {
  return !getAction(name)?.setting;
}

/** @param {string} name */
export function isProtective(name) {
  return Boolean(getAction(name)?.is_protective);
}

/** Returns whether the arguments that both have are equal, such as the side of a valve and of an engine.
 * @param {Request} first @param {Request} second */
function hasSameArguments({ value: first }, { value: second }) {
  return Object.entries(first ?? {}).every(
    ([name, value]) => !Object.hasOwn(second ?? {}, name) || second[name] === value,
  );
}

/** Returns whether both assign one setting, or have one effect. @param {Request} first @param {Request} second */
export function hasSameTarget(first, second) {
  return first.action === second.action && (!isHazard(first.action) || hasSameArguments(first, second));
}

/** @param {Request} first @param {Request} second */
export function isInverse(first, second) {
  const supersedes = (/** @type {Request} */ one, /** @type {Request} */ other) =>
    getAction(one.action)?.supersedes.includes(other.action);
  return Boolean(supersedes(first, second) || supersedes(second, first)) && hasSameArguments(first, second);
}

/** @type {Record<string, string>} */
const CONSEQUENCES = {
  refused: "Did not execute",
  lost: "Did not execute",
  rejected: "Not sent",
  failed: "The device reported a failure",
  unknown: "May have executed",
};

/** @param {string} state */
export function isFinal(state) {
  return ["executed", "failed", "refused", "lost", "rejected"].includes(state);
}

/** @param {import("./api.js").Operator} operator @param {string} action */
export function isPermitted({ rights }, action) {
  return ["hazardous", "admin"].includes(rights) || (rights === "command" && getAction(action)?.is_hazardous === false);
}

/** @param {number} value @param {string} unit */
export function formatQuantity(value, unit) {
  return `${Number(value.toFixed(2))}${unit === "°" ? "" : " "}${unit}`;
}

/** Returns `value - reference`; for an angle, by the shorter way.
 * @param {number} value @param {number} reference @param {number} [period] */
export function getDifference(value, reference, period) {
  const difference = value - reference;
  return period ? difference - period * Math.round(difference / period) : difference;
}

/** Returns "" for no value. A table is its rows in a request, and its digest in the history. @param {Request} request */
function describeValue({ action: name, value }) {
  const [action, quantity] = [getAction(name), listQuantities().find((quantity) => quantity.action === name)];
  if (action?.shape === "table") {
    return typeof value === "string" ? value.slice(0, SHOWN_DIGEST_LENGTH) : `${value?.length ?? 0} rows`;
  }
  if (value == null) return "";
  if (quantity) return formatQuantity(value, quantity.unit);
  if (typeof value !== "object") return formatArgument(action?.arguments[0], value);
  const findField = (/** @type {string} */ key) => action?.arguments.find((field) => field.name === key);
  return Object.entries(value)
    .map(([key, member]) => `${key}: ${formatArgument(findField(key), member)}`)
    .join(", ");
}

/** @param {Request} request */
export function describeRequest(request) {
  return `${request.action} ${describeValue(request)}`.trim();
}

/** Returns "Release cargo", or "Release cargo (bay: Aft)". @param {Request} request */
export function describeEffect(request) {
  const [label, value] = [getAction(request.action)?.label ?? request.action, describeValue(request)];
  return value ? `${label} (${value})` : label;
}

/** Returns the state to show, and what it means for the operator. @param {import("./api.js").Outcome} outcome */
export function describeOutcome({ state, reason, cancel_requested, cancelled_by, first_bound_frame, bound_frame }) {
  // `cancelled_by` is null for the gateway's own cancellation, and also for a command that was fetched from its aircraft.
  const attribution = cancelled_by ? ` by ${cancelled_by}` : "";
  if (cancel_requested && ["refused", "lost"].includes(state)) {
    return { label: "cancelled", note: `Cancelled${attribution} before it executed.` };
  }
  // The gateway has given such a command up, and waits for the aircraft's proof.
  const isUnconfirmed = state === "unknown" && /^not (sent|executed)/.test(reason ?? "");
  const sentences = [
    [isUnconfirmed ? "Awaiting the aircraft's confirmation" : CONSEQUENCES[state], reason].filter(Boolean).join(": "),
    cancel_requested && `The cancellation${attribution} ${isFinal(state) ? "came too late" : "is in progress"}`,
    first_bound_frame != null &&
      bound_frame != null &&
      bound_frame !== first_bound_frame &&
      `Delayed by ${bound_frame - first_bound_frame} frames: first bound to frame ${first_bound_frame}`,
  ];
  return { label: state, note: sentences.flatMap((sentence) => (sentence ? `${sentence}.` : [])).join(" ") };
}
