// The commands that this tab has sent, followed to their outcomes whichever view is open.
//
// A request without a reply may have executed. So a command is written to the tab's storage before it is sent, and a
// retry repeats its ID, which the gateway deduplicates (P2), and its `issued_at_ms`, by which the gateway expires it
// and orders it among the aircraft's setpoints (journal/console-order.md).

import { FUEL_CUT, HAZARD_ACTUATORS, HAZARD_LABELS, INVERSE_ACTIONS, MAX_TTL_MS, isFinal } from "./actions.js";
import { getCommandPath, isProcessDown } from "./api.js";
import { RETRY_DELAY_MS, getGatewayTimeMs, getMessage, getStatus, sendRequest, waitForDelay } from "./connection.js";
import { openStoredValue } from "./storage.js";

/**
 * @typedef {import("./api.js").Command} Command
 * @typedef {{issuedAtMs: number, followsCancellation: boolean}} Retry
 *   The operator's latest confirmation of an open non-repeatable command.
 * @typedef {{aircraft: number, request: import("./api.js").CommandRequest, attemptCount: number,
 *   isSuperseded: boolean, outcome: import("./api.js").Outcome, retry?: Retry, isCancelled?: boolean,
 *   isDismissed?: boolean, isRetried?: boolean, isAbsent?: boolean}} Submission
 *   The state is the gateway's, or `sending`, `unknown` after a timeout, or `rejected` if the request was not stored.
 * @typedef {ReturnType<typeof createSubmissionStore>} SubmissionStore
 */

/** A browser opens six connections to a host, and a request that waits for one is already using up its timeout. */
const MAX_PARALLEL_REQUESTS = 3;
const TTL_MS = 10_000;
/** An unsent setpoint with less than this left gets this much more, while the gateway accepts those ahead of it. */
const TTL_EXTENSION_MS = TTL_MS / 2;
/** A fuel cut leaves the tab after this long, even if an earlier command has no reply. The gateway then refuses that one. */
const FUEL_CUT_QUEUE_TIMEOUT_MS = 1500;
/** A command that is held in the tab leaves it this long before its expiry. */
const EXPIRY_MARGIN_MS = 3000;
/** A retry waits this many times `RETRY_DELAY_MS` for its outcome, even if a fuel cut follows it. */
const MIN_RETRY_WAIT_COUNT = 2;
/** After an outage of the link, an actuator can be heard a second later than the controllers. */
const MIN_DOWN_POLL_COUNT = 5;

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

/** @param {Submission} submission */
function getLastIssueTimeMs({ request, retry }) {
  return retry?.issuedAtMs ?? request.issued_at_ms;
}

/** Every copy of a tab derives the same ID, so their retries make one command between them. @param {string} id */
function getSuccessorId(id) {
  const [prefix, digits, count = 1] = id.split("-");
  return `${prefix}-${digits}-${Number(count) + 1}`;
}

/** @param {Promise<unknown>} earlierDeliveries @param {number} issuedAtMs of the fuel cut */
async function waitForFuelCutTurn(earlierDeliveries, issuedAtMs) {
  const getRemainingMs = () => issuedAtMs + FUEL_CUT_QUEUE_TIMEOUT_MS - getGatewayTimeMs();
  while (getRemainingMs() > 0) {
    if (await Promise.race([earlierDeliveries.then(() => true), waitForDelay(getRemainingMs())])) return;
  }
}

/** Returns a function that runs at most `MAX_PARALLEL_REQUESTS` tasks at once. A priority is read when a slot becomes
 * free, and of the tasks with the highest, the newest goes first. */
function createLimiter() {
  /** @type {{getPriority: () => number, start: (value: void) => void}[]} */
  const waiters = [];
  let taskCount = 0;
  /** @template T @param {() => number} getPriority @param {() => Promise<T>} runTask */
  return async (getPriority, runTask) => {
    if (++taskCount > MAX_PARALLEL_REQUESTS) await new Promise((start) => waiters.push({ getPriority, start }));
    return runTask().finally(() => {
      taskCount -= 1;
      const priorities = waiters.map((waiter) => waiter.getPriority());
      waiters.splice(priorities.lastIndexOf(Math.max(...priorities)), 1)[0]?.start();
    });
  };
}

/** After `signal` aborts, the store sends and stores nothing, so that the next operator's token carries none of its commands.
 * @param {import("./api.js").Operator} operator @param {() => void} handleChange @param {AbortSignal} signal */
export function createSubmissionStore(operator, handleChange, signal) {
  const storage = openStoredValue(operator, "submissions", /** @type {Submission[]} */ ([]));
  /** Newest first. */
  let submissions = storage.loadValue();
  let lastIssueTimeMs = Math.max(0, ...submissions.map(getLastIssueTimeMs));
  /** By aircraft: the end of its queue, and the latest issue time in it.
   * @type {Map<number, {delivery: Promise<unknown>, issuedAtMs: number}>} */
  const lastDeliveries = new Map();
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

  /** A fuel cut takes no slot, since unanswered requests can hold all of them. Any command that it waits behind must not
   * wait for a setpoint to the whole fleet.
   * @template T @param {Submission} submission @param {boolean} isDelivery @param {() => Promise<T>} runTask */
  function runLimited({ aircraft, request }, isDelivery, runTask) {
    const getPriority = () => 2 * Number(urgentAircraft.has(aircraft)) + Number(isDelivery);
    const runUnlessAborted = () => (signal.aborted ? /** @type {Promise<T>} */ (new Promise(() => {})) : runTask());
    return isDelivery && request.action === FUEL_CUT ? runUnlessAborted() : limitTask(getPriority, runUnlessAborted);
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
    const urgent = submissions.filter(
      ({ request, outcome }) => request.action in HAZARD_LABELS && !isFinal(outcome.state),
    );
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
    storeSubmissions(submissions, submission.request.action in HAZARD_LABELS || outcome.state === "rejected");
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
    // Only the first attempt can vouch that no gateway and no aircraft has seen the ID.
    const createBody = () => {
      submission.attemptCount += 1;
      unsentIds.delete(submission.request.id);
      return { ...submission.request, is_new_id: submission.attemptCount === 1 };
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
      return isRejected;
    }
  }

  /** Returns the aircraft's commands that were issued after `timeMs`, oldest first.
   * @param {number} aircraft @param {number} timeMs */
  function listLaterSubmissions(aircraft, timeMs) {
    const later = submissions.filter((other) => other.aircraft === aircraft && other.request.issued_at_ms > timeMs);
    return later.sort((first, second) => first.request.issued_at_ms - second.request.issued_at_ms);
  }

  /** A setpoint is given up only for a correction that directly follows it, since a command between the two may rely on it.
   * @param {Submission} submission */
  function needsRetry(submission) {
    const { aircraft, request, outcome } = submission;
    const [next] = listLaterSubmissions(aircraft, request.issued_at_ms);
    const isCorrected = !(request.action in HAZARD_LABELS) && next?.request.action === request.action;
    return !hasRequestExpired(request) && !isCorrected && !isFinal(outcome.state) && submissions.includes(submission);
  }

  /** @param {Submission} submission */
  async function deliverSubmission(submission, canRepeat = () => needsRetry(submission)) {
    while (!(await runLimited(submission, true, () => sendAttempt(submission)))) {
      await waitForDelay(RETRY_DELAY_MS);
      if (!canRepeat()) break;
    }
  }

  /** An expired command can overtake none, so its last attempt is not awaited. @param {Submission} submission */
  async function deliverUntilExpiry(submission) {
    const delivery = deliverSubmission(submission).then(() => true);
    while (!(await Promise.race([delivery, waitForDelay(RETRY_DELAY_MS)]))) {
      if (hasRequestExpired(submission.request)) return;
    }
  }

  /** Parallel requests can overtake each other, so each aircraft has one in flight, besides an overdue fuel cut.
   * @param {Submission} submission @param {(submission: Submission) => Promise<void>} deliver */
  function sendSubmission(submission, deliver = deliverUntilExpiry) {
    setOutcome(submission, { state: "sending", reason: null });
    const [{ aircraft, request }, issuedAtMs] = [submission, getLastIssueTimeMs(submission)];
    const previous = lastDeliveries.get(aircraft) ?? { delivery: Promise.resolve(), issuedAtMs: 0 };
    // After a step of its clock, the gateway would take the earlier command for the later one.
    const mayOvertake = request.action === FUEL_CUT && previous.issuedAtMs < issuedAtMs;
    const start = mayOvertake ? waitForFuelCutTurn(previous.delivery, issuedAtMs) : previous.delivery;
    const delivery = Promise.all([previous.delivery, start.then(() => deliver(submission))]);
    lastDeliveries.set(aircraft, { delivery, issuedAtMs: Math.max(previous.issuedAtMs, issuedAtMs) });
    delivery.then(() => lastDeliveries.get(aircraft)?.delivery === delivery && lastDeliveries.delete(aircraft));
  }

  /** A confirmation is valid for one time to live. @param {Submission} submission @param {Retry} retry */
  function isRetryValid(submission, retry) {
    return submission.retry === retry && !hasExpired(retry.issuedAtMs) && submissions.includes(submission);
  }

  /** Returns a new command in place of a retried one that provably never executes, unless the retry has been cancelled.
   * @param {Submission} submission @param {Retry} retry */
  function createSuccessor(submission, retry) {
    const { aircraft, request, outcome, isSuperseded } = submission;
    const id = getSuccessorId(request.id);
    if (!["refused", "lost"].includes(outcome.state) || !isRetryValid(submission, retry)) return null;
    if (outcome.cancel_requested && outcome.cancelled_by !== null && !retry.followsCancellation) return null;
    // The attempt count of 1 keeps it from vouching that its ID is new.
    const successor = {
      ...createSubmission(aircraft, id, request.action, retry.issuedAtMs),
      attemptCount: 1,
      isSuperseded,
    };
    [submission.isSuperseded, submission.retry] = [true, undefined];
    storeSubmissions([successor, ...submissions]);
    return successor;
  }

  /** Returns whether a retry must give up its successor for a later command: at once for a fuel cut, and for any other
   * before that expires. A retried fuel cut gives way only to a fuel cut. While its actuator is down, a retry gives way to
   * any command, for which the gateway would give up the successor too.
   * @param {Submission} submission @param {Retry} retry @param {boolean} isActuatorDown */
  function mustYield({ aircraft, request }, retry, isActuatorDown) {
    const later = submissions.filter(
      (other) => other.aircraft === aircraft && getLastIssueTimeMs(other) > retry.issuedAtMs,
    );
    const isExpiring = (/** @type {Submission} */ other) => hasExpired(getLastIssueTimeMs(other) - EXPIRY_MARGIN_MS);
    return later.some(
      (other) =>
        isActuatorDown || other.request.action === FUEL_CUT || (request.action !== FUEL_CUT && isExpiring(other)),
    );
  }

  /** Repeats the ID of a non-repeatable command, and holds the aircraft's queue for its successor. If the command already
   * has one, the latest is repeated instead. @param {Submission} submission */
  function retryHazard(submission) {
    const earlierSuccessor = submissions.find(({ request }) => request.id === getSuccessorId(submission.request.id));
    if (earlierSuccessor) return void retryHazard(earlierSuccessor);
    // The first attempt may be rejected before or after this confirmation, whose own attempt can still execute.
    submission.isRetried = true;
    if (submission.outcome.state === "rejected") submission.outcome = { state: "sending", reason: null };
    lastIssueTimeMs = getIssueTimeMs(lastIssueTimeMs);
    const followsCancellation = Boolean(submission.isCancelled || submission.outcome.cancel_requested);
    const retry = (submission.retry = { issuedAtMs: lastIssueTimeMs, followsCancellation });
    const isAccepted = Boolean(submission.outcome.stages);
    sendSubmission(submission, () => deliverRetry(submission, retry, isAccepted));
  }

  /** @param {Submission} submission @param {Retry} retry @param {boolean} isAccepted */
  async function deliverRetry(submission, retry, isAccepted) {
    const isAwaited = () => isRetryValid(submission, retry) && !isFinal(submission.outcome.state);
    let isDelivered = false;
    // A reply need not be final, and the polls may be failing.
    const repeatAttempts = async () => {
      do {
        await deliverSubmission(submission, () => needsRetry(submission) || isAwaited());
        isDelivered = true;
        await waitForDelay(RETRY_DELAY_MS);
      } while (isAwaited());
    };
    repeatAttempts();
    let downPollCount = 0;
    const pollActuator = async () => {
      while (isAwaited()) {
        const isDown = await isProcessDown(submission.aircraft, HAZARD_ACTUATORS[submission.request.action]);
        downPollCount = isDown ? downPollCount + 1 : 0;
        await waitForDelay(RETRY_DELAY_MS);
      }
    };
    pollActuator();
    // An expired or accepted command can't be overtaken.
    const isOrdered = () => isDelivered || isAccepted || hasRequestExpired(submission.request);
    for (let waitCount = 0; !isOrdered() || isAwaited(); waitCount += 1) {
      const isActuatorDown = downPollCount >= MIN_DOWN_POLL_COUNT;
      if (waitCount >= MIN_RETRY_WAIT_COUNT && isOrdered() && mustYield(submission, retry, isActuatorDown)) break;
      await waitForDelay(RETRY_DELAY_MS);
    }
    const successor = createSuccessor(submission, retry);
    if (submission.retry === retry) submission.retry = undefined;
    if (!successor) return;
    const nextRetry = (successor.retry = { ...retry });
    await deliverUntilExpiry(successor);
    if (successor.retry !== nextRetry) return;
    // If a duplicate of the tab has sent this ID before the confirmation, that is a retry of the successor.
    const { stages = [], cancel_requested } = successor.outcome;
    const earlierStages = stages.filter(({ time_unix_us }) => time_unix_us < retry.issuedAtMs * 1000);
    nextRetry.followsCancellation = Boolean(cancel_requested) && earlierStages.length === stages.length;
    if (!earlierStages.length) return void (successor.retry = undefined);
    // Its own successor gets the confirmation's time, and must be listed as the later one.
    successor.request.issued_at_ms -= 1;
    await deliverRetry(successor, nextRetry, true);
  }

  /** Sends one new command to each of `targets`. It removes earlier executions from the list, and no other outcome.
   * @param {{aircraft: number, id: string}[]} targets @param {string} action @param {number} [value] */
  function submitCommands(targets, action, value) {
    const issuedAtMs = (lastIssueTimeMs = getIssueTimeMs(lastIssueTimeMs));
    const numbers = new Set(targets.map(({ aircraft }) => aircraft));
    const retained = submissions.filter(
      ({ aircraft, request, outcome }) =>
        outcome.state !== "executed" || (request.action in HAZARD_LABELS && !numbers.has(aircraft)),
    );
    for (const submission of retained) {
      const isSuperseded = [action, INVERSE_ACTIONS[action]].includes(submission.request.action);
      if (!numbers.has(submission.aircraft) || !isSuperseded) continue;
      submission.isSuperseded = true;
      // The new command takes the place of a successor.
      if (submission.request.action === action) submission.retry = undefined;
    }
    const added = targets.map(({ aircraft, id }) => createSubmission(aircraft, id, action, issuedAtMs, value));
    storeSubmissions([...added, ...retained]);
    for (const submission of added) sendSubmission(submission);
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

  /** Puts the commands of the page's previous load back into their queues, in the operator's order. The tab may be a
   * duplicate, which never learns of the other's later commands. So it vouches for no ID, and sends no successor. */
  function resumeSubmissions() {
    for (const submission of submissions) submission.retry = undefined;
    const open = submissions.filter(({ outcome }) => !isFinal(outcome.state));
    for (const submission of open.sort((first, second) => first.request.issued_at_ms - second.request.issued_at_ms)) {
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
    submitCommands,
    /** @param {Submission} submission */
    retrySubmission: (submission) =>
      submission.request.action in HAZARD_LABELS ? retryHazard(submission) : sendSubmission(submission),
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
      [submission.isCancelled, submission.retry] = [true, undefined];
      storeSubmissions();
    },
    /** @param {Command} command */
    handleCommand(command) {
      const submission = submissions.find(({ request }) => request.id === command.id);
      if (submission) setOutcome(submission, command);
    },
    /** @param {Submission[]} dismissed */
    dismissSubmissions(dismissed) {
      for (const submission of dismissed) [submission.isDismissed, submission.retry] = [true, undefined];
      maxStoredCount = Infinity;
      storeSubmissions();
    },
  };
}
