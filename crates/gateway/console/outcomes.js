// The list of the commands that this tab has sent, with their outcomes.

import { HAZARD_LABELS, describeOutcome, describeRequest } from "./actions.js";
import { addButtonListener, createAircraftLink, createBadge, createElement, updateChildren } from "./dom.js";
import { confirmHazard } from "./hazards.js";

/** @typedef {import("./submissions.js").Submission} Submission */

/** @param {Submission} submission */
function createOutcomeItem({ aircraft, request, outcome, isSuperseded }) {
  const { label, note } = describeOutcome(outcome);
  const isUnknown = outcome.state === "unknown";
  return createElement(
    "li",
    { "data-key": request.id, "data-id": request.id },
    createBadge(label),
    createAircraftLink(aircraft),
    describeRequest(request),
    createElement("code", {}, request.id),
    isUnknown && !isSuperseded && createElement("button", { name: "retry", value: request.id }, "Retry"),
    isUnknown && createElement("button", { name: "dismiss", value: request.id }, "Dismiss"),
    createElement("p", { class: "muted" }, isSuperseded ? `Superseded by a later setpoint. ${note}` : note),
  );
}

/** Newest first. Of one setpoint for many aircraft, those that need attention come first.
 * @param {Submission} first @param {Submission} second */
function compareSubmissions(first, second) {
  const getRank = (/** @type {Submission} */ { outcome }) => Number(outcome.state === "executed");
  return second.request.issued_at_ms - first.request.issued_at_ms || getRank(first) - getRank(second);
}

/** @param {Submission[]} submissions */
function describeStateCounts(submissions) {
  const labels = submissions.map(({ outcome }) => describeOutcome(outcome).label).sort();
  return [...new Set(labels)].map((label) => `${labels.filter((other) => other === label).length} ${label}`).join(", ");
}

/** @param {import("./submissions.js").SubmissionStore} store @param {(submission: Submission) => boolean} isListed */
export function createOutcomeList(store, isListed) {
  const summary = createElement("p", { role: "status" });
  const list = createElement("ul", { class: "submissions", "aria-live": "polite" });
  const element = createElement("div", { class: "outcomes", tabindex: -1 }, summary, list);

  function renderOutcomes() {
    const submissions = store.listSubmissions().filter(isListed);
    submissions.sort(compareSubmissions);
    summary.textContent = submissions.length > 1 ? describeStateCounts(submissions) : "";
    updateChildren(list, submissions.map(createOutcomeItem));
  }

  const findSubmission = (/** @type {string} */ id) => store.listSubmissions().find(({ request }) => request.id === id);
  addButtonListener(list, "retry", async (id) => {
    const submission = findSubmission(id);
    if (!submission) return;
    const { aircraft, request } = submission;
    if (request.action in HAZARD_LABELS && !(await confirmHazard(store, aircraft, request.action, id))) return;
    store.sendSubmission(submission);
  });
  addButtonListener(list, "dismiss", (id) => {
    const submission = findSubmission(id);
    if (submission) store.dismissSubmission(submission);
  });

  return { element, renderOutcomes };
}
