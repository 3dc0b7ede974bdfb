// The list of the commands that this tab has sent, with their outcomes.

import { describeOutcome, describeRequest, isFinal, isHazard } from "./actions.js";
import { addButtonListener, createAircraftLink, createBadge, createElement, updateChildren } from "./dom.js";
import { confirmHazard } from "./hazards.js";
import { generateNonce, parseId } from "./ids.js";

/** @typedef {import("./submissions.js").Submission} Submission */

/** Such an outcome stays listed until the operator dismisses it. @param {Submission} submission */
export function needsAttention({ outcome: { state } }) {
  return state === "unknown" || (isFinal(state) && state !== "executed");
}

/** @param {Submission} submission */
function createOutcomeItem(submission) {
  const { aircraft, request, outcome, isSuperseded } = submission;
  const { label, note } = describeOutcome(outcome);
  const canRetry = outcome.state === "unknown" && !isSuperseded;
  return createElement(
    "li",
    { "data-key": request.id, "data-id": request.id },
    createBadge(label),
    createAircraftLink(aircraft),
    describeRequest(request),
    createElement("code", {}, request.id),
    canRetry && createElement("button", { name: "retry", value: request.id }, "Retry"),
    canRetry &&
      isHazard(request.action) &&
      createElement("button", { name: "repeat", value: request.id }, "New command"),
    needsAttention(submission) && createElement("button", { name: "dismiss", value: request.id }, "Dismiss"),
    createElement("p", { class: "muted" }, isSuperseded ? `Superseded by a later command. ${note}` : note),
  );
}

/** Newest first. Of one setpoint for many aircraft, those that need attention come first.
 * @param {Submission} first @param {Submission} second */
function compareSubmissions(first, second) {
  const getRank = (/** @type {Submission} */ { outcome }) => Number(outcome.state === "executed");
  return (
    parseId(second.request.id).counter - parseId(first.request.id).counter ||
    second.request.issued_at_ms - first.request.issued_at_ms ||
    getRank(first) - getRank(second)
  );
}

/** @param {Submission[]} submissions */
function describeStateCounts(submissions, removedExecutionCount = 0) {
  const listedLabels = submissions.map(({ outcome }) => describeOutcome(outcome).label);
  const labels = [...listedLabels, ...Array(removedExecutionCount).fill("executed")].sort();
  return [...new Set(labels)].map((label) => `${labels.filter((other) => other === label).length} ${label}`).join(", ");
}

/** Returns a line for each command to a group, so that one's executions can't hide another's refusal.
 * @param {Submission[]} submissions */
function createGroupSummaries(submissions) {
  return [...new Set(submissions.map(({ request }) => request.issued_at_ms))].map((issuedAtMs) => {
    const group = submissions.filter(({ request }) => request.issued_at_ms === issuedAtMs);
    const hasProblem = group.some(needsAttention);
    return createElement(
      "p",
      { "data-key": issuedAtMs, class: `alert ${hasProblem ? "warning" : "none"}` },
      `${describeRequest(group[0].request)}: ${describeStateCounts(group, group[0].removedExecutionCount)}`,
      hasProblem && createElement("button", { name: "dismiss-group", value: issuedAtMs }, "Dismiss all"),
    );
  });
}

/** @param {import("./submissions.js").SubmissionStore} store @param {(submission: Submission) => boolean} isListed */
export function createOutcomeList(store, isListed, hasGroups = false) {
  const summary = createElement("div", { class: "summaries", role: "status" });
  const list = createElement("ul", { class: "submissions", "aria-live": "polite" });
  const storageNote = createElement("p", {});
  const element = createElement("div", { class: "outcomes", tabindex: -1 }, storageNote, summary, list);

  function renderOutcomes() {
    const submissions = store.listSubmissions().filter(isListed);
    submissions.sort(compareSubmissions);
    if (hasGroups) updateChildren(summary, createGroupSummaries(submissions));
    else summary.textContent = submissions.length > 1 ? describeStateCounts(submissions) : "";
    const count = store.countUnstored();
    storageNote.setAttribute("class", count ? "alert warning" : "");
    storageNote.textContent = count
      ? `The tab's storage is full, so a reload forgets its ${count} oldest outcomes.`
      : "";
    updateChildren(list, submissions.map(createOutcomeItem));
  }

  const findSubmission = (/** @type {string} */ id) => store.listSubmissions().find(({ request }) => request.id === id);
  addButtonListener(list, "retry", async (id) => {
    const submission = findSubmission(id);
    if (!submission) return;
    const { aircraft, request } = submission;
    if (isHazard(request.action) && !(await confirmHazard(store, aircraft, request, id))) return;
    store.retrySubmission(submission);
  });
  addButtonListener(list, "repeat", async (earlierId) => {
    const submission = findSubmission(earlierId);
    if (!submission) return;
    const [{ aircraft, request }, nonce] = [submission, generateNonce()];
    if (await confirmHazard(store, aircraft, request, store.createId(aircraft, nonce)))
      store.submitCommands([{ aircraft, nonce }], request.action, request.value);
  });
  addButtonListener(list, "dismiss", (id) => {
    const submission = findSubmission(id);
    if (submission) store.dismissSubmissions([submission]);
  });
  addButtonListener(summary, "dismiss-group", (issuedAtMs) => {
    const group = store.listSubmissions().filter(({ request }) => request.issued_at_ms === Number(issuedAtMs));
    store.dismissSubmissions(group.filter(needsAttention));
  });

  return { element, renderOutcomes };
}
