// Reads the part of the private and the shared chain that the DAG shows.

import { describeError, fetchJson, hasStatusCode } from "./api.js";
import { findLink, parsePosition } from "./entry.js";
import { getEntryPath } from "./routes.js";

/**
 * @typedef {{entries: Entry[], newerPosition?: string}} Lane newerPosition is the end of the following lane.
 * @typedef {{private: Lane, shared: Lane}} Lanes
 */

export const LANE_LENGTH = 11;

// Limits the search for the weave marker that covers a shared entry.
const MAX_WEAVE_DISTANCE = 1000;

/**
 * @param {AbortSignal} signal
 * @param {string} view
 * @param {string} after
 * @param {number} entryCount
 */
async function fetchEntries(signal, view, after, entryCount) {
  const parameters = { view, after, page_size: String(entryCount) };
  return /** @type {ListPage} */ (await fetchJson(signal, "entries", parameters)).entries ?? [];
}

/**
 * Returns the LANE_LENGTH entries that end at lastPosition.
 * @param {AbortSignal} signal
 * @param {keyof Lanes} view
 * @param {string} lastPosition
 */
async function fetchEntriesUpTo(signal, view, lastPosition) {
  const { chain, index } = parsePosition(lastPosition);
  try {
    const after = index >= LANE_LENGTH ? `${chain}:${index - LANE_LENGTH}` : "";
    const entries = await fetchEntries(signal, view, after, Math.min(index + 1, LANE_LENGTH));
    if (entries.at(-1)?.position === lastPosition) {
      return entries;
    }
  } catch (error) {
    if (!hasStatusCode(error, 400, 404)) {
      throw error;
    }
  }
  // The range starts in an earlier generation, or exceeds the bytes of a page.
  /** @type {Entry[]} */
  const entries = [];
  /** @type {string | undefined} */
  let position = lastPosition;
  while (position && entries.length < LANE_LENGTH) {
    entries.unshift(/** @type {Entry} */ (await fetchJson(signal, getEntryPath(position))));
    position = findLink(entries[0], "previous");
  }
  return entries;
}

/**
 * Returns the private position of the weave marker that covers sharedPosition, if the token may read it.
 * @param {AbortSignal} signal
 * @param {string} sharedPosition
 * @returns {Promise<string | undefined>}
 */
async function findWeavePosition(signal, sharedPosition) {
  try {
    const entries = await fetchEntries(signal, "ledger", sharedPosition, MAX_WEAVE_DISTANCE);
    return entries.find((entry) => entry.weave)?.position;
  } catch (error) {
    if (hasStatusCode(error, 403)) {
      return undefined;
    }
    // After a restore, the node can require the cursor that its error names.
    const cursor = hasStatusCode(error, 400) && /pass (\S+@\d+)/.exec(describeError(error))?.[1];
    if (cursor) {
      return findWeavePosition(signal, cursor);
    }
    throw error;
  }
}

/**
 * Returns the lane that ends at position, and the other chain's lane at the same point of the company ledger.
 * @param {AbortSignal} signal
 * @param {string} position
 * @param {boolean} isLatest Whether position is the end of the ledger, so that no newer lanes exist.
 * @returns {Promise<Lanes>}
 */
export async function fetchLanes(signal, position, isLatest) {
  /**
   * @param {keyof Lanes} view
   * @param {string | undefined} lastPosition
   * @returns {Promise<Lane>}
   */
  async function fetchLane(view, lastPosition) {
    if (!lastPosition) {
      return { entries: [] };
    }
    const entries = await fetchEntriesUpTo(signal, view, lastPosition);
    const newerEntries = isLatest ? [] : await fetchEntries(signal, view, lastPosition, LANE_LENGTH);
    return { entries, newerPosition: newerEntries.at(-1)?.position };
  }

  const { isShared } = parsePosition(position);
  const privateLane = await fetchLane("private", isShared ? await findWeavePosition(signal, position) : position);
  const sharedLane = await fetchLane("shared", isShared ? position : findLink(privateLane.entries.at(-1), "shared"));
  return { private: privateLane, shared: sharedLane };
}
