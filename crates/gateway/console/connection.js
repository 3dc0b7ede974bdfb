// The connection to the gateway: the token, the choice of a replica, the gateway's clock and the event stream.

const REQUEST_TIMEOUT_MS = 3000;
/** A request without a reply after this long also goes to the next replica. */
const FAILOVER_DELAY_MS = 750;
export const RETRY_DELAY_MS = 250;
const RECONNECT_DELAY_MS = 1000;
/** A command that waited for a slot at the gateway would hold the aircraft's later ones in the tab, a fuel cut too. */
const SUBMISSION_HEADERS = { "Content-Type": "application/json", Prefer: "wait=0" };
const TOKEN_KEY = "gerrow-token";
/** It includes a reverse proxy's path prefix. */
const PAGE_URL = new URL(".", location.href).href;

let replicaUrls = [PAGE_URL];
/** The replica that replied last. */
let currentUrl = PAGE_URL;
let streamController = new AbortController();
/** The gateway's Unix time minus `performance.now()`. The operator's own wall clock is never read. */
let clockOffsetMs = 0;
let idPrefix = "";
/** @type {import("./api.js").OtherGateway[]} */
let otherGateways = [];

/** `status` is 0 if no reply arrived. */
class RequestError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** The gateway has stored nothing, and can't tell whether a lost journal had the command's ID. */
export class UnprovenIdError extends RequestError {}

/** @param {unknown} error */
export function getStatus(error) {
  return error instanceof RequestError ? error.status : 0;
}

/** @param {unknown} error */
export function getMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {number} delayMs @returns {Promise<void>} */
export function waitForDelay(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** @returns {Record<string, string>} */
function createHeaders() {
  return getToken() ? { Authorization: `Bearer ${getToken()}` } : {};
}

/** Throws if another replica could give a better reply.
 * @param {string} url @param {string} method @param {string} path @param {Record<string, string>} headers
 * @param {object} [body] */
async function sendToReplica(url, method, path, headers, body) {
  let response, reply;
  try {
    response = await fetch(`${url}v1/${path}`, {
      method,
      headers: { ...headers, ...(body && SUBMISSION_HEADERS) },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    reply = await response.json();
  } catch {
    throw new RequestError(0, "no reply from the gateway");
  }
  if (response.status === 503 && reply.id_prefix) {
    const owner = findOtherGateway(Number(path.match(/^aircraft\/(\d+)/)?.[1]));
    if (owner) owner.id_prefix = reply.id_prefix;
    else idPrefix = reply.id_prefix;
    throw new UnprovenIdError(response.status, reply.error);
  }
  if (response.status >= 500) throw new RequestError(response.status, reply.error);
  return { url, response, reply };
}

/**
 * Returns the first reply of any replica. Every request of the API can be repeated safely.
 * @param {string} method @param {string} path relative to `/v1/`
 * @param {() => object} [createBody] called for each attempt
 * @param {Record<string, string>} [extraHeaders] @returns {Promise<any>}
 */
export async function sendRequest(method, path, createBody, extraHeaders) {
  const [attempts, headers] = [/** @type {ReturnType<typeof sendToReplica>[]} */ ([]), createHeaders()];
  for (const url of new Set([currentUrl, ...replicaUrls])) {
    const attempt = sendToReplica(url, method, path, { ...headers, ...extraHeaders }, createBody?.());
    attempts.push(attempt);
    if (await Promise.race([Promise.any(attempts), attempt, waitForDelay(FAILOVER_DELAY_MS)]).catch(() => null)) break;
  }
  const { url, response, reply } = await Promise.any(attempts).catch(({ errors }) => {
    throw errors.find(getStatus) ?? errors[0];
  });
  if (url !== currentUrl) streamController.abort();
  currentUrl = url;
  if (!response.ok) throw new RequestError(response.status, reply.error);
  return reply;
}

/** Reads the gateway's clock, its replicas and the prefix of new IDs. */
export async function refreshGateway() {
  /** @type {import("./api.js").GatewayDescription} */
  const gateway = await sendRequest("GET", "gateway");
  idPrefix = gateway.id_prefix ?? idPrefix;
  otherGateways = gateway.other_gateways ?? [];
  const urls = gateway.replicas.map((url) => new URL(url).href);
  // Behind a proxy, the choice of a replica is the proxy's, and the token must not bypass its TLS.
  replicaUrls = urls.includes(PAGE_URL) ? urls : [PAGE_URL];
  if (gateway.clock_error || !idPrefix) {
    currentUrl = replicaUrls[(replicaUrls.indexOf(currentUrl) + 1) % replicaUrls.length];
    throw new RequestError(503, gateway.clock_error ?? "the gateway has no leader");
  }
  // The reply's delay makes the estimate early, never late, so it cannot extend a command's time to live.
  clockOffsetMs = gateway.time_unix_ms - performance.now();
}

export function getGatewayTimeMs() {
  return Math.floor(performance.now() + clockOffsetMs);
}

/** @param {number} aircraft */
function findOtherGateway(aircraft) {
  return otherGateways.find((gateway) => gateway.active_aircraft.includes(aircraft));
}

export function listUnreachableGateways() {
  return otherGateways.filter((gateway) => gateway.error);
}

/** @param {number} aircraft */
export function getIdPrefix(aircraft) {
  return findOtherGateway(aircraft)?.id_prefix ?? idPrefix;
}

/**
 * Calls `handleEvent` with each server-sent event, and reconnects until `signal` aborts.
 * `EventSource` is not used because it cannot send the Authorization header.
 * @param {AbortSignal} signal @param {(type: string, data: any) => void} handleEvent
 */
export async function watchEvents(signal, handleEvent) {
  signal.addEventListener("abort", () => streamController.abort());
  while (!signal.aborted) {
    streamController = new AbortController();
    try {
      const options = { headers: { ...createHeaders(), Prefer: "changes" }, signal: streamController.signal };
      const response = await fetch(`${currentUrl}v1/events`, options);
      const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
      let [partialLine, type] = ["", ""];
      for (let chunk = await reader?.read(); chunk?.value !== undefined; chunk = await reader?.read()) {
        const lines = (partialLine + chunk.value).split("\n");
        partialLine = lines.pop() ?? "";
        for (const line of lines) {
          if (line.startsWith("event:")) type = line.slice("event:".length).trim();
          if (line.startsWith("data:")) handleEvent(type, JSON.parse(line.slice("data:".length)));
        }
      }
    } catch {
      // The page also polls, and a failed poll reports the outage.
    }
    await waitForDelay(RECONNECT_DELAY_MS);
  }
}
