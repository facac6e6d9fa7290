// The ledger page: the DAG at the end of the ledger or at a selected entry.

import { fetchText, hasStatusCode, parseJson } from "./api.js";
import { drawDag, handleArrowKey } from "./dag.js";
import { createElement, getElement, getInput, showText, updateChildren } from "./dom.js";
import { showEntry } from "./entry-panel.js";
import { findLink } from "./entry.js";
import { addNewerPositions, fetchLanes } from "./lanes.js";
import { bindReceiptForm } from "./receipt.js";
import { startRefreshLoop } from "./refresh.js";
import { createEntryLink, getEntryPath } from "./routes.js";
import { getLedgerEnd, getSharedEnd } from "./status.js";

/** @import { Lanes } from "./lanes.js" */

const LANE_TITLES = { private: "Private chain: only your company has it", shared: "Shared chain: every member has it" };
const EMPTY_LANE = { entries: [], note: "No entries are loaded." };
const EMPTY_LANES = { private: EMPTY_LANE, shared: EMPTY_LANE };
// An entry is immutable. A refresh retries a failure or unavailable details, and looks for newer entries.
const ENTRY_REFRESH_INTERVAL_MS = 5000;

/** @type {Lanes} The drawn lanes, which stay when one of their entries is selected. */
let shownLanes = EMPTY_LANES;

/** @param {string} position */
function isDrawn(position) {
  return [...shownLanes.private.entries, ...shownLanes.shared.entries].some((entry) => entry.position === position);
}

/**
 * @param {keyof Lanes} name
 * @param {import("./lanes.js").Lane} lane
 */
function showLaneLinks(name, { entries, newerPosition, note }) {
  const toolbar = getElement(`${name}-lane`);
  const focusedLabel = toolbar.querySelector(":focus")?.textContent;
  const links = Object.entries({ "← Older": findLink(entries[0], "previous"), "Newer →": newerPosition })
    .flatMap(([label, position]) => position ? [createEntryLink(position, label)] : []);
  const notes = note ? [createElement("em", "warning", note)] : [];
  updateChildren(toolbar, [createElement("span", "muted", LANE_TITLES[name]), ...notes, ...links]);
  links.find((link) => link.textContent === focusedLabel)?.focus({ preventScroll: true });
}

/**
 * @param {Lanes} lanes
 * @param {string} selectedPosition
 */
function showLanes(lanes, selectedPosition) {
  shownLanes = lanes;
  drawDag(getElement("dag"), lanes, selectedPosition);
  showLaneLinks("private", lanes.private);
  showLaneLinks("shared", lanes.shared);
}

// A narrow screen shows only a few columns.
function scrollToTabStop() {
  const viewport = getElement("dag-viewport");
  const box = viewport.querySelector("[tabindex='0']")?.getBoundingClientRect();
  viewport.scrollLeft += box ? (box.left + box.right - innerWidth) / 2 : 0;
}

/**
 * Returns the lanes that end at position, or the latest shared lane if the token may not read the private chain.
 * @param {AbortSignal} signal
 * @param {string} position
 */
async function fetchLatestLanes(signal, position) {
  try {
    return await fetchLanes(signal, position);
  } catch (error) {
    const sharedPosition = hasStatusCode(error, 403) && (await getSharedEnd(signal)).position;
    if (!sharedPosition) {
      throw error;
    }
    return fetchLanes(signal, sharedPosition);
  }
}

/** @param {AbortSignal} pageSignal */
function followLedger(pageSignal) {
  let shownPosition = "";
  const isPaused = () => shownPosition && (getInput("pause").checked || getElement("dag").matches(":focus-within"));
  startRefreshLoop(pageSignal, getElement("dag-problem"), async (signal) => {
    const { position } = await getLedgerEnd(signal);
    if (!position || position === shownPosition || isPaused()) {
      return;
    }
    const lanes = await fetchLatestLanes(signal, position);
    if (isPaused()) {
      return;
    }
    showLanes(lanes, "");
    if (!shownPosition) {
      scrollToTabStop();
    }
    shownPosition = position;
  });
}

/**
 * @param {AbortSignal} pageSignal
 * @param {string} position
 */
function selectEntry(pageSignal, position) {
  let isSelected = false;
  const isPaging = Boolean(document.activeElement?.closest(".lane"));
  bindReceiptForm(pageSignal, "entry-receipt", "position", position);

  /** @param {AbortSignal} signal */
  async function refreshEntry(signal) {
    const json = await fetchText(signal, getEntryPath(position));
    const entry = /** @type {Entry} */ (parseJson(json));
    showEntry(entry, json);
    if (!isSelected) {
      const lanes = isDrawn(entry.position) ? shownLanes : await fetchLanes(signal, entry.position);
      showLanes(await addNewerPositions(signal, lanes), entry.position);
      showText(getElement("dag-title"), `Entries at ${entry.position}`);
      scrollToTabStop();
      // The panel follows the drawing, which fills a small screen. A lane's links page through the drawing instead.
      if (!isPaging) {
        getElement("entry-summary").scrollIntoView({ block: "nearest" });
      }
      isSelected = true;
      return;
    }
    shownLanes = await addNewerPositions(signal, shownLanes);
    showLaneLinks("private", shownLanes.private);
    showLaneLinks("shared", shownLanes.shared);
  }

  startRefreshLoop(pageSignal, getElement("entry-problem"), async (signal) => {
    try {
      await refreshEntry(signal);
    } catch (error) {
      // The drawing belongs to the previous selection.
      if (!isSelected && !signal.aborted) {
        showLanes(EMPTY_LANES, "");
      }
      throw error;
    }
  }, ENTRY_REFRESH_INTERVAL_MS);
}

/**
 * @param {AbortSignal} signal
 * @param {string} position The entry to select. If it is empty, the page follows the end of the ledger.
 */
export function openLedgerPage(signal, position) {
  showText(getElement("dag-title"), position ? "Entries" : "Latest entries");
  getElement("latest").hidden = !position;
  getElement("pause-choice").hidden = Boolean(position);
  getElement("entry").hidden = true;
  getElement("dag").addEventListener("keydown", handleArrowKey, { signal });
  if (position) {
    selectEntry(signal, position);
  } else {
    showLanes(EMPTY_LANES, "");
    followLedger(signal);
  }
}
