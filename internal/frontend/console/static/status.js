// The node's status: its recent samples, the page header and the stall banner.

import { RequestError, fetchJson, hasStatusCode } from "./api.js";
import { createElement, getElement, showText, updateChildren } from "./dom.js";
import { parsePosition } from "./entry.js";

const MAX_SAMPLE_COUNT = 60;

/** @type {NodeStatus[]} Recent statuses of the serving node, oldest first. */
let samples = [];
/** @type {Promise<NodeStatus> | undefined} The last request that ended. */
let latestRequest;

/** @param {AbortSignal} signal */
async function fetchStatus(signal) {
  return /** @type {NodeStatus} */ (await fetchJson(signal, "status"));
}

/**
 * Returns the last status, or throws the reason why it could not be read.
 * @param {AbortSignal} signal
 */
export async function getStatus(signal) {
  return latestRequest ?? fetchStatus(signal);
}

/**
 * Returns the company's name, and the end of its ledger, or of the shared chain if the token may not read the status.
 * The position is absent while the node does not serve.
 * @param {AbortSignal} signal
 * @returns {Promise<{company: string, position?: string}>}
 */
export async function getLedgerEnd(signal) {
  try {
    return await getStatus(signal);
  } catch (error) {
    if (!hasStatusCode(error, 403)) {
      throw error;
    }
  }
  return getSharedEnd(signal);
}

/**
 * Returns the company's name, and the end of the shared chain.
 * @param {AbortSignal} signal
 */
export async function getSharedEnd(signal) {
  const page = /** @type {ListPage} */ (await fetchJson(signal, "entries", { view: "shared", after: "now" }));
  return { company: parsePosition(page.node_position ?? "").chain.replace(/\.\d+$/, ""), position: page.cursor };
}

export function getSamples() {
  return samples;
}

/** @param {NodeStatus} status */
export function listWarnings(status) {
  return [...status.warnings, ...status.storage_problems, status.tokens_file_error ?? ""].filter(Boolean);
}

/**
 * Returns what has stopped and what still works.
 * @param {NodeStatus} status
 */
function describeStall(status) {
  if (!status.serving) {
    return ["This node answers no reads or writes at present.", `The other nodes of ${status.company} may still work.`];
  }
  if (status.leader && status.stall_reason?.startsWith("shared writes:")) {
    return [
      "Handoffs and other shared writes are waiting.",
      "Private records, such as bookings, can still be written and read. The holders and holds shown here may be out "
        + "of date, because the other companies may have moved on.",
    ];
  }
  return [
    "This node cannot commit writes at present.",
    "Reading still works, but the records, holders and holds shown here may be out of date.",
  ];
}

/** @param {NodeStatus} status */
function showStatus(status) {
  const membership = (status.participant ? " (participant)" : "") + (status.non_voting ? " (non-voting)" : "");
  showText(getElement("identity"), `${status.company}${membership} · ${status.node} · epoch ${status.epoch}`);
  const problemCount = listWarnings(status).length
    + status.members.filter((member) => member.role === "down").length
    + status.companies.filter((company) => company.problem !== undefined || company.proven_dishonest).length;
  showText(getElement("problem-count"), problemCount ? `${problemCount} to check` : "");

  const [stopped, working] = describeStall(status);
  getElement("stall").hidden = !status.stall_reason;
  updateChildren(getElement("stall"), [
    createElement("strong", "", stopped),
    createElement("p", "", working),
    createElement("p", "muted", `Cause: ${status.stall_reason?.replace(/^\w+ writes: /, "") ?? ""}`),
  ]);
}

/**
 * Reads and shows the status. It succeeds for a valid token whose scope excludes the status.
 * @param {AbortSignal} signal
 */
export async function refreshStatus(signal) {
  const request = fetchStatus(signal);
  try {
    const status = await request;
    showStatus(status);
    samples = status.serving ? [...samples.slice(1 - MAX_SAMPLE_COUNT), status] : [];
  } catch (error) {
    if (error instanceof RequestError && samples.length && !hasStatusCode(error, 401, 403)) {
      throw new RequestError(`This page is out of date. ${error.message}`, error.statusCode);
    }
    if (!hasStatusCode(error, 403)) {
      throw error;
    }
    getElement("stall").hidden = false;
    updateChildren(getElement("stall"), [
      createElement("strong", "", "The console cannot tell whether this node is up to date."),
      createElement("p", "", "The holders and holds shown here may be out of date. This token lacks read_status."),
    ]);
  } finally {
    latestRequest = request;
  }
}
