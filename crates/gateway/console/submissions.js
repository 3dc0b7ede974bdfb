// The commands that this tab has sent, followed to their outcomes whichever view is open.
//
// A request without a reply may have executed. So a command is written to the tab's storage before it is sent, and a
// retry repeats its ID, which the gateway deduplicates (P2), and its `issued_at_ms`, by which the gateway expires it
// and orders it among the aircraft's setpoints (journal/decisions/console-order.md).

import { MAX_TTL_MS, hasSameTarget, isFinal, isHazard, isInverse, isProtective } from "./actions.js";
import { getCommandPath } from "./api.js";
import {
  RETRY_DELAY_MS,
  UnprovenIdError,
  getGatewayTimeMs,
  getMessage,
  getStatus,
  sendRequest,
  waitForDelay,
} from "./connection.js";
import { deriveSuccessorId, formatId, generateNonce, hasCurrentPrefix, parseId } from "./ids.js";
import { createLimiter } from "./limiter.js";
import { openStoredValue } from "./storage.js";

/**
 * @typedef {import("./api.js").Command} Command
 * @typedef {{issuedAtMs: number, followsCancellation: boolean}} Confirmation
 *   The operator's latest confirmation of a non-repeatable command in this page. It can be used for a successor: a new
 *   command in place of one that never executes.
 * @typedef {{aircraft: number, request: import("./api.js").CommandRequest, attemptCount: number,
 *   isSuperseded: boolean, outcome: import("./api.js").Outcome, confirmation?: Confirmation, successorId?: string,
 *   isCancelled?: boolean, isDismissed?: boolean, isRetried?: boolean, isAbsent?: boolean,
 *   removedExecutionCount?: number}} Submission
 *   The state is the gateway's, or `sending`, `unknown` after a timeout, or `rejected` if the request was not stored.
 *   `removedExecutionCount` counts the commands of its group that have executed and left the list.
 * @typedef {ReturnType<typeof createSubmissionStore>} SubmissionStore
 */

const TTL_MS = 10_000;
/** An unsent setpoint with less than this left gets this much more, while the gateway accepts those ahead of it. */
const TTL_EXTENSION_MS = TTL_MS / 2;

/** The estimate of the gateway's clock goes back by less than this, unless that clock was stepped. */
const MAX_CLOCK_CORRECTION_MS = 5000;

/** A correction of the estimate must not reverse the order of two commands. @param {number} previousMs */
function getIssueTimeMs(previousMs) {
  const nowMs = getGatewayTimeMs();
  return previousMs - nowMs < MAX_CLOCK_CORRECTION_MS ? Math.max(nowMs, previousMs + 1) : nowMs;
}

function isReload() {
  const [navigation] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  return navigation?.type === "reload";
}

/** @param {number} issuedAtMs */
function hasExpired(issuedAtMs, ttlMs = TTL_MS) {
  return getGatewayTimeMs() > issuedAtMs + ttlMs;
}

/** @param {import("./api.js").CommandRequest} request */
function hasRequestExpired({ issued_at_ms, ttl_ms }) {
  return hasExpired(issued_at_ms, ttl_ms);
}

/** A duplicate of the tab may repeat a rejected request until it expires. @param {Submission} submission */
function needsLookup({ outcome: { state }, isAbsent }) {
  return state === "rejected" ? !isAbsent : !isFinal(state);
}

/** @param {number} aircraft @param {string} id @param {string} action @param {number} issued_at_ms
 * @param {import("./api.js").CommandValue} [value] @returns {Submission} */
function createSubmission(aircraft, id, action, issued_at_ms, value) {
  const request = { id, action, value, issued_at_ms, ttl_ms: TTL_MS };
  return { aircraft, request, attemptCount: 0, isSuperseded: false, outcome: { state: "sending", reason: null } };
}

/** @param {Submission} submission */
function getCounter({ request }) {
  return parseId(request.id).counter;
}

/** After `signal` aborts, the store sends and stores nothing, so that the next operator's token carries none of its commands.
 * @param {import("./api.js").Operator} operator @param {() => void} handleChange @param {AbortSignal} signal */
export function createSubmissionStore(operator, handleChange, signal) {
  const storage = openStoredValue(operator, "submissions", /** @type {Submission[]} */ ([]));
  /** Newest first. */
  let submissions = storage.loadValue();
  let lastIssueTimeMs = Math.max(0, ...submissions.map(({ request }) => request.issued_at_ms));
  let lastCounter = Math.max(0, ...submissions.map(getCounter));
  const pageTab = generateNonce();
  /** The attempt that is in flight, or that got a definite reply. @type {WeakMap<Submission, Promise<boolean>>} */
  const attempts = new WeakMap();
  const limitTask = createLimiter();
  /** The aircraft with an open non-repeatable command. @type {Set<number>} */
  let urgentAircraft = new Set();
  /** How many final outcomes the storage has room for. */
  let maxStoredCount = Infinity;
  let unstoredCount = 0;
  let isStorageStale = false;
  // It is empty while a page runs, so a duplicate of the tab inherits no ID.
  const unsentStorage = openStoredValue(operator, "unsent", /** @type {string[]} */ ([]));
  /** The IDs from before a reload that have had no attempt. */
  const unsentIds = new Set(isReload() ? unsentStorage.loadValue() : []);
  unsentStorage.storeValue([]);

  /** @param {Submission} submission */
  function isUnsent({ attemptCount, request }) {
    return attemptCount === 0 || unsentIds.has(request.id);
  }

  /** A page in the back/forward cache may resume, and send them. @param {PageTransitionEvent} event */
  function storeUnsentIds({ persisted }) {
    if (!persisted) unsentStorage.storeValue(submissions.filter(isUnsent).map(({ request }) => request.id));
  }

  /** A protective command takes no slot, since unanswered requests can hold all of them. No other non-repeatable one
   * waits for a setpoint to the whole fleet.
   * @template T @param {Submission} submission @param {boolean} isDelivery @param {() => Promise<T>} runTask */
  function runLimited({ aircraft, request }, isDelivery, runTask) {
    const getPriority = () => 2 * Number(urgentAircraft.has(aircraft)) + Number(isDelivery);
    const runUnlessAborted = () => (signal.aborted ? /** @type {Promise<T>} */ (new Promise(() => {})) : runTask());
    return isDelivery && isProtective(request.action) ? runUnlessAborted() : limitTask(getPriority, runUnlessAborted);
  }

  /** A full storage must stop no command, so the oldest final outcomes are then kept only in memory. */
  function writeStorage() {
    if (!isStorageStale) return;
    isStorageStale = false;
    const finals = submissions.filter(({ outcome }) => isFinal(outcome.state));
    for (;;) {
      const unstored = new Set(finals.slice(maxStoredCount));
      const isStored = storage.storeValue(submissions.filter((submission) => !unstored.has(submission)));
      unstoredCount = isStored ? unstored.size : submissions.length;
      if (isStored || maxStoredCount === 0) return;
      maxStoredCount = Math.floor(Math.min(maxStoredCount, finals.length) / 2);
    }
  }

  /** Without `isImmediate`, the storage is written at the next poll, or when the page ends.
   * @param {Submission[]} newSubmissions */
  function storeSubmissions(newSubmissions = submissions, isImmediate = true) {
    if (signal.aborted) return;
    // A dismissed command keeps its position in the queue for as long as it can execute.
    submissions = newSubmissions.filter(
      ({ isDismissed, request, outcome }) => !isDismissed || !(isFinal(outcome.state) || hasRequestExpired(request)),
    );
    const urgent = submissions.filter(({ request, outcome }) => isHazard(request.action) && !isFinal(outcome.state));
    urgentAircraft = new Set(urgent.map(({ aircraft }) => aircraft));
    isStorageStale = true;
    if (isImmediate) writeStorage();
    handleChange();
  }

  /** Replies can arrive out of order, so a final state stays. Only the gateway's record replaces `rejected`.
   * @param {Submission} submission @param {import("./api.js").Outcome} outcome */
  function setOutcome(submission, outcome) {
    if (submission.outcome.state === "rejected" ? !outcome.stages : isFinal(submission.outcome.state)) return;
    submission.outcome = outcome;
    // A setpoint to the whole fleet changes a thousand times. After a reload the gateway gives each state but `rejected`.
    storeSubmissions(submissions, isHazard(submission.request.action) || outcome.state === "rejected");
    replaceRefusedCommand(submission);
  }

  /** On a long link, a setpoint to the whole fleet takes longer than `TTL_MS` to send. `ttl_ms` is part of the body's
   * comparison, so it changes only before the first attempt. @param {number} acceptedAircraft whose command got a reply */
  function extendUnsentSetpoints(acceptedAircraft) {
    const unsent = submissions.filter(isUnsent);
    const expiring = unsent.filter(
      ({ aircraft, request }) =>
        aircraft !== acceptedAircraft &&
        !urgentAircraft.has(aircraft) &&
        request.ttl_ms + TTL_EXTENSION_MS <= MAX_TTL_MS &&
        hasExpired(request.issued_at_ms, request.ttl_ms - TTL_EXTENSION_MS) &&
        !hasRequestExpired(request),
    );
    for (const { request } of expiring) request.ttl_ms += TTL_EXTENSION_MS;
    if (expiring.length) storeSubmissions();
  }

  /** Returns whether a gateway gave a definite reply. @param {Submission} submission */
  async function sendAttempt(submission) {
    const createBody = () => {
      submission.attemptCount += 1;
      unsentIds.delete(submission.request.id);
      return submission.request;
    };
    try {
      setOutcome(submission, await sendRequest("POST", `aircraft/${submission.aircraft}/commands`, createBody));
      extendUnsentSetpoints(submission.aircraft);
      return true;
    } catch (error) {
      // A 4xx reply proves that this attempt was not stored, but says nothing about another one.
      const isRejected = getStatus(error) >= 400 && getStatus(error) < 500 && submission.attemptCount === 1;
      const state = isRejected && !submission.isRetried ? "rejected" : "unknown";
      setOutcome(submission, { state, reason: getMessage(error) });
      // No proof may ever come, and a protective command is better repeated than dropped.
      const isReplaced =
        error instanceof UnprovenIdError && isProtective(submission.request.action) && sendSuccessor(submission);
      return isRejected || isReplaced;
    }
  }

  /** Returns the commands for the aircraft of `submission`, in the operator's order. @param {Submission} submission */
  function splitByOrder(submission) {
    const ordered = submissions.filter(({ aircraft }) => aircraft === submission.aircraft).reverse();
    const index = Math.max(0, ordered.indexOf(submission));
    return { earlier: ordered.slice(0, index), later: ordered.slice(index + 1) };
  }

  /** A setpoint is given up only for a correction that directly follows it, since a command between the two may rely on it.
   * @param {Submission} submission */
  function needsDelivery(submission) {
    const { request, outcome } = submission;
    if (hasRequestExpired(request) || isFinal(outcome.state) || !submissions.includes(submission)) return false;
    return isHazard(request.action) || splitByOrder(submission).later.at(0)?.request.action !== request.action;
  }

  /** Returns whether a gateway gave a definite reply, and sends nothing if one has or still can. @param {Submission} submission */
  function startAttempt(submission) {
    const attempt = attempts.get(submission) ?? (signal.aborted ? Promise.resolve(false) : sendAttempt(submission));
    attempts.set(submission, attempt);
    attempt.then((isDefinite) => isDefinite || attempts.delete(submission));
    return attempt;
  }

  /** The gateway refuses a command that a later one has overtaken. So the aircraft's earlier commands go first, and get one
   * retry delay for their replies. @param {Submission} submission */
  async function attemptInOrder(submission) {
    const timeout = waitForDelay(RETRY_DELAY_MS);
    for (const earlier of splitByOrder(submission).earlier.filter(needsDelivery)) {
      await Promise.race([startAttempt(earlier), timeout]);
    }
    return startAttempt(submission);
  }

  /** @param {Submission} submission */
  async function sendSubmission(submission) {
    attempts.delete(submission);
    setOutcome(submission, { state: "sending", reason: null });
    for (let needsAttempt = true; needsAttempt;) {
      const isDelivered = await runLimited(submission, true, () => attemptInOrder(submission));
      await waitForDelay(RETRY_DELAY_MS);
      // A reply to a retry need not be final, and the polls may be failing.
      const awaitsOutcome =
        Boolean(submission.isRetried && getConfirmation(submission)) && !isFinal(submission.outcome.state);
      if (awaitsOutcome) attempts.delete(submission);
      needsAttempt = awaitsOutcome || (!isDelivered && needsDelivery(submission));
    }
  }

  /** A reloaded page continues the tab of a command that can still arrive. Otherwise it has its own, since it may be a
   * duplicate, whose counter would fall behind the original's. @param {number} aircraft @param {string} nonce */
  function createId(aircraft, nonce) {
    const open = submissions.find(
      (other) => other.aircraft === aircraft && !isFinal(other.outcome.state) && !hasRequestExpired(other.request),
    );
    return formatId(aircraft, parseId(open?.request.id ?? "").tab || pageTab, lastCounter + 1, nonce);
  }

  /** A confirmation is valid for one time to live. @param {Submission} submission */
  function getConfirmation({ confirmation, isSuperseded }) {
    return confirmation && !isSuperseded && !hasExpired(confirmation.issuedAtMs) ? confirmation : null;
  }

  /** Sends a successor of a retried command, and of a protective one that may have been refused for its ID alone.
   * @param {Submission} submission */
  function replaceRefusedCommand(submission) {
    const { request, outcome, confirmation, isRetried } = submission;
    if (!confirmation || !["refused", "lost"].includes(outcome.state)) return;
    if (outcome.cancel_requested && outcome.cancelled_by !== null && !confirmation.followsCancellation) return;
    const isIdOutdated =
      !hasCurrentPrefix(submission.aircraft, request.id) || splitByOrder(submission).later.length > 0;
    // Only a protective successor has a new prefix and counter.
    if (isProtective(request.action) ? isRetried || isIdOutdated : isRetried && !isIdOutdated)
      sendSuccessor(submission);
  }

  /** Returns false if there is no valid confirmation. @param {Submission} submission */
  function sendSuccessor(submission) {
    const [{ aircraft, request }, confirmation] = [submission, getConfirmation(submission)];
    if (!confirmation) return false;
    const id = isProtective(request.action) ? createId(aircraft, generateNonce()) : deriveSuccessorId(request.id);
    const successor = createSubmission(aircraft, id, request.action, confirmation.issuedAtMs, request.value);
    successor.confirmation = { ...confirmation, followsCancellation: false };
    [submission.isSuperseded, submission.successorId] = [true, id];
    addSubmissions([successor], submissions);
    return true;
  }

  /** Repeats the ID of a non-repeatable command, or that of its latest successor. @param {Submission} submission */
  function retryHazard(submission) {
    const successor = submissions.find(({ request }) => request.id === submission.successorId);
    if (successor) return void retryHazard(successor);
    // The first attempt may be rejected before or after this confirmation, whose own attempt can still execute.
    submission.isRetried = true;
    if (submission.outcome.state === "rejected") submission.outcome = { state: "sending", reason: null };
    lastIssueTimeMs = getIssueTimeMs(lastIssueTimeMs);
    const followsCancellation = Boolean(submission.isCancelled || submission.outcome.cancel_requested);
    submission.confirmation = { issuedAtMs: lastIssueTimeMs, followsCancellation };
    if (isFinal(submission.outcome.state)) replaceRefusedCommand(submission);
    else sendSubmission(submission);
  }

  /** @param {Submission[]} added @param {Submission[]} retained */
  function addSubmissions(added, retained) {
    lastCounter += 1;
    storeSubmissions([...added, ...retained]);
    for (const submission of added) sendSubmission(submission);
  }

  /** Sends one new command to each of `targets`. It removes earlier executions from the list, and no other outcome.
   * @param {{aircraft: number, nonce: string}[]} targets @param {string} action @param {import("./api.js").CommandValue} [value] */
  function submitCommands(targets, action, value) {
    const issuedAtMs = (lastIssueTimeMs = getIssueTimeMs(lastIssueTimeMs));
    const numbers = new Set(targets.map(({ aircraft }) => aircraft));
    const isRemoved = (/** @type {Submission} */ { aircraft, request, outcome }) =>
      outcome.state === "executed" && (!isHazard(request.action) || numbers.has(aircraft));
    /** By the issue time, which identifies a group. @type {Record<number, number>} */
    const removedCounts = {};
    for (const { request } of submissions.filter(isRemoved)) {
      removedCounts[request.issued_at_ms] = (removedCounts[request.issued_at_ms] ?? 0) + 1;
    }
    const retained = submissions.filter((submission) => !isRemoved(submission));
    for (const submission of retained) {
      const { aircraft, request, removedExecutionCount = 0 } = submission;
      submission.isSuperseded ||=
        numbers.has(aircraft) && (hasSameTarget(request, { action, value }) || isInverse(request, { action, value }));
      submission.removedExecutionCount = removedExecutionCount + (removedCounts[request.issued_at_ms] ?? 0);
    }
    const added = targets.map(({ aircraft, nonce }) => ({
      ...createSubmission(aircraft, createId(aircraft, nonce), action, issuedAtMs, value),
      confirmation: isHazard(action) ? { issuedAtMs, followsCancellation: false } : undefined,
    }));
    addSubmissions(added, retained);
  }

  /** @param {Submission} submission */
  async function refreshOutcome(submission) {
    if (!needsLookup(submission) || submission.outcome.state === "sending") return;
    const isExpired = hasRequestExpired(submission.request);
    try {
      setOutcome(submission, await sendRequest("GET", getCommandPath(submission.request.id)));
    } catch (error) {
      if (submission.outcome.state === "rejected") submission.isAbsent = isExpired && getStatus(error) === 404;
      // Not even 404 is proof: the request may still be on its way.
      const reason = getStatus(error) === 404 ? "the gateway has no record of it yet" : getMessage(error);
      setOutcome(submission, { state: "unknown", reason });
    }
  }

  /** Repeats the commands of the page's previous load, in the operator's order. The tab may be a duplicate, which never
   * learns of the other's later commands, so it sends no successor. */
  function resumeSubmissions() {
    for (const submission of submissions) submission.confirmation = undefined;
    const open = submissions.filter(({ outcome }) => !isFinal(outcome.state));
    for (const submission of open.reverse()) {
      submission.outcome.state = "unknown";
      submission.attemptCount ||= 1;
      if (!hasRequestExpired(submission.request)) sendSubmission(submission);
    }
  }

  resumeSubmissions();
  addEventListener("pagehide", writeStorage, { signal });
  addEventListener("pagehide", storeUnsentIds, { signal });
  signal.addEventListener("abort", writeStorage);
  return {
    listSubmissions: () => submissions.filter(({ isDismissed }) => !isDismissed),
    countUnstored: () => unstoredCount,
    createId,
    submitCommands,
    /** @param {Submission} submission */
    retrySubmission: (submission) =>
      isHazard(submission.request.action) ? retryHazard(submission) : sendSubmission(submission),
    async refreshOutcomes() {
      writeStorage();
      const open = submissions.filter(needsLookup);
      await Promise.all(open.map((submission) => runLimited(submission, false, () => refreshOutcome(submission))));
    },
    /** Returns the setpoints of this tab that the aircraft's last status may lack.
     * @param {number} aircraft @param {string} action */
    listPendingValues: (aircraft, action) =>
      submissions.flatMap(({ aircraft: number, request, outcome: { state } }) => {
        const isPending = state === "executed" ? !hasRequestExpired(request) : !isFinal(state);
        return number === aircraft && request.action === action && isPending ? (request.value ?? []) : [];
      }),
    /** A cancellation also withdraws an earlier retry. @param {string} id */
    handleCancellation(id) {
      const submission = submissions.find(({ request }) => request.id === id);
      if (!submission) return;
      [submission.isCancelled, submission.confirmation] = [true, undefined];
      storeSubmissions();
    },
    /** @param {Command} command */
    handleCommand(command) {
      const submission = submissions.find(({ request }) => request.id === command.id);
      if (submission) setOutcome(submission, command);
    },
    /** @param {Submission[]} dismissed */
    dismissSubmissions(dismissed) {
      for (const submission of dismissed) [submission.isDismissed, submission.confirmation] = [true, undefined];
      maxStoredCount = Infinity;
      storeSubmissions();
    },
  };
}
