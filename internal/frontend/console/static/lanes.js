// Reads the part of the private and the shared chain that the DAG shows.

import { describeError, fetchJson, hasStatusCode } from "./api.js";
import { findLink, parsePosition } from "./entry.js";
import { getEntryPath } from "./routes.js";

/**
 * @typedef {object} Lane
 * @property {Entry[]} entries
 * @property {string} [newerPosition] The end of the following lane.
 * @property {string} [note] Why there are no entries.
 *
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
 * Returns the private position of the weave marker that covers sharedPosition, or else the reason why it is unknown.
 * @param {AbortSignal} signal
 * @param {string} sharedPosition
 * @returns {Promise<{position?: string, note?: string}>}
 */
async function findWeavePosition(signal, sharedPosition) {
  try {
    const entries = await fetchEntries(signal, "ledger", sharedPosition, MAX_WEAVE_DISTANCE);
    const note = `Not shown: the weave marker is over ${MAX_WEAVE_DISTANCE} entries later. Select a newer entry.`;
    return entries.find((entry) => entry.weave) ?? { note };
  } catch (error) {
    if (hasStatusCode(error, 403)) {
      return { note: "Not shown: this token may not read the private chain." };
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
 * @returns {Promise<Lanes>}
 */
export async function fetchLanes(signal, position) {
  /**
   * @param {keyof Lanes} view
   * @param {{position?: string, note?: string}} end
   * @returns {Promise<Lane>}
   */
  async function fetchLane(view, { position, note }) {
    return position ? { entries: await fetchEntriesUpTo(signal, view, position) } : { entries: [], note };
  }

  const { isShared } = parsePosition(position);
  const privateLane = await fetchLane("private", isShared ? await findWeavePosition(signal, position) : { position });
  const sharedLane = await fetchLane("shared", {
    position: isShared ? position : findLink(privateLane.entries.at(-1), "shared"),
    note: "Not shown: no shared entry precedes these private entries.",
  });
  return { private: privateLane, shared: sharedLane };
}

/**
 * Returns lanes with their present newerPosition.
 * @param {AbortSignal} signal
 * @param {Lanes} lanes
 * @returns {Promise<Lanes>}
 */
export async function addNewerPositions(signal, lanes) {
  /** @param {keyof Lanes} view */
  async function addNewerPosition(view) {
    const lastPosition = lanes[view].entries.at(-1)?.position;
    const newerEntries = lastPosition ? await fetchEntries(signal, view, lastPosition, LANE_LENGTH) : [];
    return { ...lanes[view], newerPosition: newerEntries.at(-1)?.position };
  }

  return { private: await addNewerPosition("private"), shared: await addNewerPosition("shared") };
}
