// Sends commands, behind the hazard guard.
//
// A request without a reply may have executed. So a command is written to the tab's storage before it is sent, and
// until it is final or dismissed, sending the same action again reuses its ID, which the gateway deduplicates (P2).

import { getCommandPath, getMessage, getStatus, sendRequest } from "./api.js";
import { addButtonListener, createBadge, createElement, createPanel, findElement, updateChildren } from "./dom.js";
import { QUANTITIES, formatQuantity } from "./plot.js";

/**
 * @typedef {import("./api.js").CommandRequest} CommandRequest
 * @typedef {{request: CommandRequest, state: string, reason: string | null}} Submission
 *   `state` is the gateway's, or `sending`, `unknown` after a timeout, or `rejected` if the request was not stored.
 */

/** @type {Record<string, string>} */
export const HAZARD_LABELS = {
  "release-cargo": "Release cargo",
  "restart-engine": "Restart engine",
  "cut-fuel-valve": "Cut fuel valve",
};

/** @param {string} state */
export function isFinal(state) {
  return ["executed", "refused", "lost", "rejected"].includes(state);
}

/** @param {import("./api.js").Operator} operator @param {string} action */
export function isPermitted({ rights }, action) {
  return rights === "hazardous" || (rights === "command" && !(action in HAZARD_LABELS));
}

/** @param {CommandRequest} request */
export function describeRequest({ action, value }) {
  const unit = QUANTITIES.find((quantity) => quantity.action === action)?.unit;
  return unit && value != null ? `${action} ${formatQuantity(value, unit)}` : action;
}

/** `crypto.randomUUID` is missing from pages that are served over plain HTTP beyond loopback. */
function generateId() {
  const bytes = [...crypto.getRandomValues(new Uint8Array(8))];
  return `console-${bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** @param {number} aircraft @param {CommandRequest} request @param {boolean} isRetry */
async function confirmHazard(aircraft, { action, id }, isRetry) {
  const dialog = findElement("#hazard-dialog", HTMLDialogElement);
  const input = findElement("#hazard-aircraft", HTMLInputElement);
  const confirmButton = findElement("#hazard-confirm", HTMLButtonElement);
  findElement("#hazard-title", HTMLElement).textContent = `${HAZARD_LABELS[action]} on aircraft ${aircraft}?`;
  findElement("#hazard-id", HTMLElement).textContent = id;
  findElement("#hazard-warning", HTMLElement).textContent = isRetry
    ? "This retries the earlier command under the same ID, so it executes at most once."
    : "This is a new command. It cannot be undone once it has executed.";
  findElement("#hazard-back", HTMLButtonElement).onclick = () => dialog.close();
  confirmButton.textContent = HAZARD_LABELS[action];
  confirmButton.disabled = true;
  input.oninput = () => (confirmButton.disabled = input.value.trim() !== String(aircraft));
  input.value = dialog.returnValue = "";
  dialog.showModal();
  await new Promise((resolve) => (dialog.onclose = resolve));
  return dialog.returnValue === "confirmed";
}

/** @param {Submission} submission */
function createSubmissionItem({ request, state, reason }) {
  /** @param {string} name @param {string} label */
  const createButton = (name, label) =>
    state === "unknown" && createElement("button", { name, value: request.id }, label);
  const note = state === "unknown" ? `It may have executed${reason ? ` (${reason})` : ""}.` : reason;
  return createElement(
    "li",
    { "data-id": request.id },
    createBadge(state),
    describeRequest(request),
    createElement("code", {}, request.id),
    createButton("retry", "Retry"),
    createButton("dismiss", "Dismiss"),
    note !== null && createElement("p", { class: "muted" }, note),
  );
}

/** @param {import("./plot.js").Quantity} quantity @param {boolean} disabled */
function createSetpointForm({ action, label, unit, min, max }, disabled) {
  const input = createElement("input", { type: "number", step: "any", min, max, required: true, disabled });
  const button = createElement("button", { disabled, "aria-label": `Set ${label.toLowerCase()}` }, "Set");
  return createElement("form", { name: action }, createElement("label", {}, `${label} (${unit})`, input), button);
}

/** @param {number} aircraft @param {import("./api.js").Operator} operator */
export function createCommandPanel(aircraft, operator) {
  const storageKey = `gerrow-submissions-v1-${aircraft}`;
  const list = createElement("ul", { class: "submissions", "aria-live": "polite" });
  const nextIdElement = createElement("code", { id: "next-id" }, generateId());
  /** @type {Submission[]} */
  let submissions = JSON.parse(sessionStorage.getItem(storageKey) ?? "[]");
  for (const submission of submissions) if (!isFinal(submission.state)) submission.state = "unknown";

  function storeSubmissions() {
    // A view that has been left must not overwrite what its successor stored.
    if (list.isConnected) sessionStorage.setItem(storageKey, JSON.stringify(submissions));
    updateChildren(list, submissions.map(createSubmissionItem));
  }

  /** Replies can arrive out of order, so a final state stays.
   * @param {Submission} submission @param {{state: string, reason: string | null}} outcome */
  function updateSubmission(submission, { state, reason }) {
    if (!isFinal(submission.state)) Object.assign(submission, { state, reason });
    storeSubmissions();
  }

  /** @param {string} action @param {number | null} [value] */
  async function sendCommand(action, value) {
    const isSameOrder = (/** @type {Submission} */ { request }) => request.action === action && request.value === value;
    // A setpoint is retried only if it is the latest of its action: the third of A, B, A is a new command.
    const latest = submissions.find(({ request }) => request.action === action);
    const earlier = latest && !isFinal(latest.state) && isSameOrder(latest) ? latest : null;
    const request = { id: String(nextIdElement.textContent), action, value };
    await sendSubmission(earlier ?? { request, state: "sending", reason: null });
  }

  /** @param {Submission} submission */
  async function sendSubmission(submission) {
    const { request } = submission;
    const isRetry = submissions.includes(submission);
    if (request.action in HAZARD_LABELS && !(await confirmHazard(aircraft, request, isRetry))) return;
    if (!isRetry) {
      submissions = [submission, ...submissions.filter(({ state }) => !isFinal(state))];
      nextIdElement.textContent = generateId();
    }
    updateSubmission(submission, { state: "sending", reason: null });
    try {
      updateSubmission(submission, await sendRequest("POST", `aircraft/${aircraft}/commands`, request));
    } catch (error) {
      // A 4xx reply proves that this request was not stored, but says nothing about an earlier one.
      const isRejected = !isRetry && getStatus(error) >= 400 && getStatus(error) < 500;
      updateSubmission(submission, { state: isRejected ? "rejected" : "unknown", reason: getMessage(error) });
    }
  }

  async function refresh() {
    storeSubmissions();
    const openSubmissions = submissions.filter(({ state }) => !isFinal(state) && state !== "sending");
    const updates = openSubmissions.map(async (submission) => {
      try {
        updateSubmission(submission, await sendRequest("GET", getCommandPath(submission.request.id)));
      } catch (error) {
        // Not even 404 is proof: the request may still be on its way.
        updateSubmission(submission, { state: "unknown", reason: getMessage(error) });
      }
    });
    await Promise.all(updates);
  }

  const setpointForms = QUANTITIES.map((quantity) =>
    createSetpointForm(quantity, !isPermitted(operator, quantity.action)),
  );
  const hazardButtons = Object.entries(HAZARD_LABELS).map(([value, label]) =>
    createElement("button", { class: "hazard", name: "hazard", value, disabled: !isPermitted(operator, value) }, label),
  );
  const element = createPanel(
    "Send a command",
    createElement("div", { class: "actions" }, ...setpointForms, ...hazardButtons),
    createElement("p", { class: "muted" }, "Next command ID ", nextIdElement),
    list,
  );
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.target);
    sendCommand(form.name, findElement("input", HTMLInputElement, form).valueAsNumber);
    form.reset();
  });
  addButtonListener(element, "hazard", (action) => sendCommand(action));
  addButtonListener(element, "retry", (id) =>
    submissions.filter(({ request }) => request.id === id).forEach(sendSubmission),
  );
  addButtonListener(element, "dismiss", (id) => {
    submissions = submissions.filter(({ request }) => request.id !== id);
    storeSubmissions();
  });
  return { element, refresh };
}
