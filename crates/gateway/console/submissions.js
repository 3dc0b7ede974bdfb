// The commands that this tab has sent, followed to their outcomes whichever view is open.
//
// A request without a reply may have executed. So a command is written to the tab's storage before it is sent, and a
// retry repeats its ID, which the gateway deduplicates (P2), and its `issued_at_ms`, by which the gateway expires it
// and orders it among the aircraft's setpoints (journal/console-order.md).

import { HAZARD_LABELS, isFinal } from "./actions.js";
import { getCommandPath } from "./api.js";
import { RETRY_DELAY_MS, getGatewayTimeMs, getMessage, getStatus, sendRequest, waitForDelay } from "./connection.js";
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
const TTL_MS = 10_000;

/** The estimate of the gateway's clock goes back by less than this, unless that clock was stepped. */
const MAX_CLOCK_CORRECTION_MS = 5000;

/** A correction of the estimate must not reverse the order of two commands. @param {number} previousMs */
function getIssueTimeMs(previousMs) {
  const nowMs = getGatewayTimeMs();
  return previousMs - nowMs < MAX_CLOCK_CORRECTION_MS ? Math.max(nowMs, previousMs + 1) : nowMs;
}

/** @param {number} issuedAtMs */
function hasExpired(issuedAtMs) {
  return getGatewayTimeMs() > issuedAtMs + TTL_MS;
}

/** @param {number} aircraft @param {string} id @param {string} action @param {number} issued_at_ms
 * @param {number} [value] @returns {Submission} */
function createSubmission(aircraft, id, action, issued_at_ms, value) {
  const request = { id, action, value, issued_at_ms, ttl_ms: TTL_MS };
  return { aircraft, request, attemptCount: 0, isSuperseded: false, outcome: { state: "sending", reason: null } };
}

/** `crypto.randomUUID` is missing from pages that are served over plain HTTP beyond loopback. */
export function generateId() {
  const bytes = [...crypto.getRandomValues(new Uint8Array(8))];
  return `console-${bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** Returns a function that runs at most `MAX_PARALLEL_REQUESTS` tasks at once. The newest task goes first, so that a
 * fuel cut does not wait for a setpoint to the whole fleet. */
function createLimiter() {
  /** @type {((value: void) => void)[]} */
  const waiters = [];
  let taskCount = 0;
  /** @template T @param {() => Promise<T>} runTask */
  return async (runTask) => {
    if (++taskCount > MAX_PARALLEL_REQUESTS) await new Promise((resolve) => waiters.push(resolve));
    return runTask().finally(() => {
      taskCount -= 1;
      waiters.pop()?.();
    });
  };
}

/** @param {import("./api.js").Operator} operator @param {() => void} handleChange */
export function createSubmissionStore(operator, handleChange) {
  const storage = openStoredValue(operator, "submissions", /** @type {Submission[]} */ ([]));
  /** Newest first. */
  let submissions = storage.loadValue();
  for (const { outcome } of submissions) if (!isFinal(outcome.state)) outcome.state = "unknown";
  /** By aircraft. @type {Map<number, Promise<void>>} */
  const lastDeliveries = new Map();
  const runLimited = createLimiter();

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

  /** Returns whether a gateway gave a definite reply. @param {Submission} submission */
  async function sendAttempt(submission) {
    // Only the first attempt can vouch that no gateway and no aircraft has seen the ID.
    const createBody = () => {
      submission.attemptCount += 1;
      storeSubmissions();
      return { ...submission.request, is_new_id: submission.attemptCount === 1 };
    };
    try {
      setOutcome(submission, await sendRequest("POST", `aircraft/${submission.aircraft}/commands`, createBody));
      return true;
    } catch (error) {
      // A 4xx reply proves that this attempt was not stored, but says nothing about another one.
      const isRejected = getStatus(error) >= 400 && getStatus(error) < 500;
      const state = isRejected && submission.attemptCount === 1 ? "rejected" : "unknown";
      setOutcome(submission, { state, reason: getMessage(error) });
      return isRejected;
    }
  }

  /** @param {Submission} submission */
  function needsRetry(submission) {
    const { request, isSuperseded, outcome } = submission;
    return (
      !hasExpired(request.issued_at_ms) && !isSuperseded && !isFinal(outcome.state) && submissions.includes(submission)
    );
  }

  /** @param {Submission} submission */
  async function deliverSubmission(submission) {
    while (!(await runLimited(() => sendAttempt(submission)))) {
      await waitForDelay(RETRY_DELAY_MS);
      if (!needsRetry(submission)) break;
    }
  }

  /** Parallel requests can overtake each other, so each aircraft has one in flight.
   * @param {Submission} submission @param {(submission: Submission) => Promise<void>} deliver */
  function sendSubmission(submission, deliver = deliverSubmission) {
    setOutcome(submission, { state: "sending", reason: null });
    const delivery = Promise.resolve(lastDeliveries.get(submission.aircraft)).then(() => deliver(submission));
    lastDeliveries.set(submission.aircraft, delivery);
  }

  /** Asks for the outcome of a non-repeatable command, and sends a new one if it can't execute any more and is not known
   * to have. The operator's confirmation is valid for one time to live. @param {Submission} submission */
  function retryHazard(submission) {
    const issuedAtMs = getIssueTimeMs(submissions[0]?.request.issued_at_ms ?? 0);
    sendSubmission(submission, async () => {
      while (!hasExpired(issuedAtMs) && submissions.includes(submission)) {
        const hasReply = await runLimited(() => sendAttempt(submission));
        const { state, cancel_requested, stages } = submission.outcome;
        if (["executed", "failed"].includes(state) || cancel_requested || submission.isSuperseded) return;
        // Only the gateway's own `unknown` has stages.
        if (
          isFinal(state) ||
          (hasReply && stages && state === "unknown" && hasExpired(submission.request.issued_at_ms))
        ) {
          const successor = createSubmission(submission.aircraft, generateId(), submission.request.action, issuedAtMs);
          submission.isSuperseded = true;
          storeSubmissions([successor, ...submissions]);
          return deliverSubmission(successor);
        }
        await waitForDelay(RETRY_DELAY_MS);
      }
    });
  }

  /** Sends one new command to each of `targets`. It removes earlier executions from the list, and no other outcome.
   * @param {{aircraft: number, id: string}[]} targets @param {string} action @param {number} [value] */
  function submitCommands(targets, action, value) {
    const issuedAtMs = getIssueTimeMs(submissions[0]?.request.issued_at_ms ?? 0);
    const numbers = new Set(targets.map(({ aircraft }) => aircraft));
    const retained = submissions.filter(
      ({ aircraft, request, outcome }) =>
        outcome.state !== "executed" || (request.action in HAZARD_LABELS && !numbers.has(aircraft)),
    );
    for (const submission of retained) {
      const hasSameTarget = numbers.has(submission.aircraft) && submission.request.action === action;
      submission.isSuperseded ||= hasSameTarget && !(action in HAZARD_LABELS);
    }
    const added = targets.map(({ aircraft, id }) => createSubmission(aircraft, id, action, issuedAtMs, value));
    storeSubmissions([...added, ...retained]);
    for (const submission of added) sendSubmission(submission);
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
    /** @param {Submission} submission */
    retrySubmission: (submission) =>
      submission.request.action in HAZARD_LABELS ? retryHazard(submission) : sendSubmission(submission),
    async refreshOutcomes() {
      await Promise.all(submissions.map((submission) => runLimited(() => refreshOutcome(submission))));
    },
    /** @param {Command} command */
    handleCommand(command) {
      const submission = submissions.find(({ request }) => request.id === command.id);
      if (submission) setOutcome(submission, command);
    },
    /** @param {Submission[]} dismissed */
    dismissSubmissions(dismissed) {
      storeSubmissions(submissions.filter((submission) => !dismissed.includes(submission)));
    },
  };
}
