// The commands that the console knows, and how it describes them and their outcomes.

/**
 * @typedef {{field: string, action: string, label: string, unit: string, largeChange: number, minSpan: number,
 *   period?: number}} Quantity
 *   A change above `largeChange` needs a confirmation. `minSpan` keeps sensor noise from filling the plot. An angle
 *   has a `period`.
 */

/** No command can execute later than this after its acceptance. */
export const MAX_TTL_MS = 120_000;

/** @type {Quantity[]} */
export const QUANTITIES = [
  { field: "altitude_m", action: "set-altitude", label: "Altitude", unit: "m", largeChange: 1000, minSpan: 40 },
  {
    field: "heading_deg",
    action: "set-heading",
    label: "Heading",
    unit: "°",
    largeChange: 45,
    minSpan: 10,
    period: 360,
  },
  { field: "airspeed_m_s", action: "set-airspeed", label: "Airspeed", unit: "m/s", largeChange: 25, minSpan: 10 },
];

/** @type {Record<string, string>} */
export const HAZARD_LABELS = {
  "release-cargo": "Release cargo",
  "restart-engine": "Restart engine",
  "cut-fuel-valve": "Cut fuel valve",
};

/** @type {Record<string, string>} */
export const HAZARD_ACTUATORS = {
  "release-cargo": "actuator:cargo",
  "restart-engine": "actuator:engine",
  "cut-fuel-valve": "actuator:fuel",
};

export const FUEL_CUT = "cut-fuel-valve";

/** @type {Record<string, string>} */
export const INVERSE_ACTIONS = { [FUEL_CUT]: "restart-engine", "restart-engine": FUEL_CUT };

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
  return rights === "hazardous" || (rights === "command" && !(action in HAZARD_LABELS));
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

/** @param {{action: string, value?: number | null}} request */
export function describeRequest({ action, value }) {
  const unit = QUANTITIES.find((quantity) => quantity.action === action)?.unit;
  return unit && value != null ? `${action} ${formatQuantity(value, unit)}` : action;
}

/** Returns the state to show, and what it means for the operator. @param {import("./api.js").Outcome} outcome */
export function describeOutcome({ state, reason, cancel_requested, cancelled_by, first_bound_frame, bound_frame }) {
  // `cancelled_by` is null for the gateway's own cancellation, and also for a command that was fetched from its aircraft.
  const attribution = cancelled_by ? ` by ${cancelled_by}` : "";
  if (cancel_requested && ["refused", "lost"].includes(state)) {
    return { label: "cancelled", note: `Cancelled${attribution} before it executed.` };
  }
  const sentences = [
    [CONSEQUENCES[state], reason].filter(Boolean).join(": "),
    cancel_requested && `The cancellation${attribution} ${isFinal(state) ? "came too late" : "is in progress"}`,
    first_bound_frame != null &&
      bound_frame != null &&
      bound_frame !== first_bound_frame &&
      `Delayed by ${bound_frame - first_bound_frame} frames: first bound to frame ${first_bound_frame}`,
  ];
  return { label: state, note: sentences.flatMap((sentence) => (sentence ? `${sentence}.` : [])).join(" ") };
}
