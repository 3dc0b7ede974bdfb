// The commands that this tab has sent, followed to their outcomes whichever view is open.
//
// A request without a reply may have executed. So a command is written to the tab's storage before it is sent, and a
// retry repeats its ID, which the gateway deduplicates (P2), and its `issued_at_ms`, by which the gateway expires it
// and orders it among the aircraft's setpoints (journal/console-order.md).

import { HAZARD_LABELS, isFinal } from "./actions.js";
import { getCommandPath } from "./api.js";
import { getGatewayTimeMs, getMessage, getStatus, sendRequest } from "./connection.js";
import { openStoredValue } from "./storage.js";

/**
 * @typedef {import("./api.js").Command} Command
 * @typedef {{aircraft: number, request: import("./api.js").CommandRequest, attemptCount: number,
 *   isSuperseded: boolean, outcome: import("./api.js").Outcome}} Submission
 *   The state is the gateway's, or `sending`, `unknown` after a timeout, or `rejected` if the request was not stored.
 * @typedef {ReturnType<typeof createSubmissionStore>} SubmissionStore
 */

/** A browser opens six connections to a host, and a request that waits for one is already using up its timeout. */
const MAX_PARALLEL_REQUESTS = 3;

/** The estimate of the gateway's clock goes back by less than this, unless that clock was stepped. */
const MAX_CLOCK_CORRECTION_MS = 5000;

/** A correction of the estimate must not reverse the order of two commands. @param {number} previousMs */
function getIssueTimeMs(previousMs) {
  const nowMs = getGatewayTimeMs();
  return previousMs - nowMs < MAX_CLOCK_CORRECTION_MS ? Math.max(nowMs, previousMs + 1) : nowMs;
}

/** `crypto.randomUUID` is missing from pages that are served over plain HTTP beyond loopback. */
export function generateId() {
  const bytes = [...crypto.getRandomValues(new Uint8Array(8))];
  return `console-${bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** @param {Submission[]} submissions @param {(submission: Submission) => Promise<void>} runRequest */
async function runRequests(submissions, runRequest) {
  const queue = submissions.values();
  const runWorker = async () => {
    for (const submission of queue) await runRequest(submission);
  };
  await Promise.all(Array.from({ length: MAX_PARALLEL_REQUESTS }, runWorker));
}

/** @param {import("./api.js").Operator} operator @param {() => void} handleChange */
export function createSubmissionStore(operator, handleChange) {
  const storage = openStoredValue(operator, "submissions", /** @type {Submission[]} */ ([]));
  /** Newest first. */
  let submissions = storage.loadValue();
  for (const { outcome } of submissions) if (!isFinal(outcome.state)) outcome.state = "unknown";

  /** @param {Submission[]} newSubmissions */
  function storeSubmissions(newSubmissions = submissions) {
    submissions = newSubmissions;
    storage.storeValue(submissions);
    handleChange();
  }

  /** Replies can arrive out of order, so a final state stays.
   * @param {Submission} submission @param {import("./api.js").Outcome} outcome */
  function setOutcome(submission, outcome) {
    if (isFinal(submission.outcome.state)) return;
    submission.outcome = outcome;
    storeSubmissions();
  }

  /** @param {Submission} submission */
  async function sendSubmission(submission) {
    // Only the first attempt can vouch that no gateway and no aircraft has seen the ID.
    const createBody = () => {
      submission.attemptCount += 1;
      storeSubmissions();
      return { ...submission.request, is_new_id: submission.attemptCount === 1 };
    };
    setOutcome(submission, { state: "sending", reason: null });
    try {
      setOutcome(submission, await sendRequest("POST", `aircraft/${submission.aircraft}/commands`, createBody));
    } catch (error) {
      // A 4xx reply proves that this attempt was not stored, but says nothing about another one.
      const isRejected = submission.attemptCount === 1 && getStatus(error) >= 400 && getStatus(error) < 500;
      setOutcome(submission, { state: isRejected ? "rejected" : "unknown", reason: getMessage(error) });
    }
  }

  /** Sends one new command to each of `targets`.
   * @param {{aircraft: number, id: string}[]} targets @param {string} action @param {number} [value] */
  function submitCommands(targets, action, value) {
    const issued_at_ms = getIssueTimeMs(submissions[0]?.request.issued_at_ms ?? 0);
    const numbers = new Set(targets.map(({ aircraft }) => aircraft));
    const retained = submissions.filter(({ aircraft, outcome }) => !numbers.has(aircraft) || !isFinal(outcome.state));
    for (const submission of retained) {
      const hasSameTarget = numbers.has(submission.aircraft) && submission.request.action === action;
      submission.isSuperseded ||= hasSameTarget && !(action in HAZARD_LABELS);
    }
    const added = targets.map(({ aircraft, id }) => ({
      aircraft,
      request: { id, action, value, issued_at_ms },
      attemptCount: 0,
      isSuperseded: false,
      outcome: { state: "sending", reason: null },
    }));
    storeSubmissions([...added, ...retained]);
    runRequests(added, sendSubmission);
  }

  /** @param {Submission} submission */
  async function refreshOutcome(submission) {
    if (isFinal(submission.outcome.state) || submission.outcome.state === "sending") return;
    try {
      setOutcome(submission, await sendRequest("GET", getCommandPath(submission.request.id)));
    } catch (error) {
      // Not even 404 is proof: the request may still be on its way.
      const reason = getStatus(error) === 404 ? "the gateway has no record of it yet" : getMessage(error);
      setOutcome(submission, { state: "unknown", reason });
    }
  }

  return {
    listSubmissions: () => submissions,
    submitCommands,
    sendSubmission,
    refreshOutcomes: () => runRequests(submissions, refreshOutcome),
    /** @param {Command} command */
    handleCommand(command) {
      const submission = submissions.find(({ request }) => request.id === command.id);
      if (submission) setOutcome(submission, command);
    },
    /** @param {Submission} submission */
    dismissSubmission(submission) {
      storeSubmissions(submissions.filter((other) => other !== submission));
    },
  };
}
