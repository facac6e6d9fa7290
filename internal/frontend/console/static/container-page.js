// The page of one container: its present state, its history and its receipt.

import { fetchList, fetchText, parseJson } from "./api.js";
import { createCustodySummary } from "./custody.js";
import { getElement, getInput, updateChildren } from "./dom.js";
import { bindReceiptForm } from "./receipt.js";
import { startRefreshLoop } from "./refresh.js";
import { getContainerPath } from "./routes.js";
import { createTimelineItem } from "./timeline.js";
import { focusFirstNewItem, getViewState, storeItemCount, trackViewPosition, updateViewState } from "./view-state.js";

const INITIAL_ENTRY_COUNT = 50;
// The history is also read again while the container is unchanged, because a proposed correction can expire.
const HISTORY_LIFETIME_MS = 15_000;

/**
 * @param {AbortSignal} pageSignal
 * @param {string} number
 */
export function openContainerPage(pageSignal, number) {
  const path = getContainerPath(number);
  const timeline = getElement("timeline");
  const restoreViewPosition = trackViewPosition(pageSignal, getElement("container"));
  let entryCount = getViewState().itemCounts?.timeline ?? INITIAL_ENTRY_COUNT;
  /** @type {number | undefined} The entry that gets the focus once "Show older entries" has loaded it. */
  let firstNewEntryIndex;
  let shownText = "";
  let historyExpiryMs = 0;

  // All shown entries are read again, because a new entry can change the state of any earlier one.
  /** @param {AbortSignal} signal */
  async function refreshContainer(signal) {
    const text = await fetchText(signal, path);
    if (text === shownText && performance.now() < historyExpiryMs) {
      return;
    }
    updateChildren(getElement("custody"), createCustodySummary(/** @type {Container} */ (parseJson(text))));
    getElement("container").hidden = false;

    const isExcess = getInput("excess").checked;
    const { items, lastPage } = await fetchList(
      signal, `${path}/history`, { excess_remarks: String(isExcess) }, entryCount, (page) => page.entries);
    updateChildren(timeline, items.map((entry) => createTimelineItem(entry, !isExcess)));
    if (firstNewEntryIndex !== undefined) {
      focusFirstNewItem(timeline, firstNewEntryIndex, getElement("older"), Boolean(lastPage.next_page_token));
    }
    firstNewEntryIndex = undefined;
    getElement("older").hidden = !lastPage.next_page_token;
    getElement("excess-choice").hidden = !lastPage.has_excess_remarks && !isExcess;
    restoreViewPosition();
    shownText = text;
    historyExpiryMs = performance.now() + HISTORY_LIFETIME_MS;
  }

  getElement("container").hidden = true;
  timeline.replaceChildren();
  getInput("excess").checked = getViewState().showsExcessRemarks ?? false;
  bindReceiptForm(pageSignal, "container-receipt", "container", number);
  const refreshNow = startRefreshLoop(pageSignal, getElement("container-problem"), refreshContainer);

  /** @param {number} nextEntryCount */
  function reloadHistory(nextEntryCount) {
    entryCount = nextEntryCount;
    storeItemCount("timeline", entryCount);
    historyExpiryMs = 0;
    refreshNow();
  }

  getElement("older").addEventListener("click", () => {
    firstNewEntryIndex = timeline.childElementCount;
    reloadHistory(2 * entryCount);
  }, { signal: pageSignal });
  getElement("excess").addEventListener("change", () => {
    updateViewState({ showsExcessRemarks: getInput("excess").checked });
    reloadHistory(INITIAL_ENTRY_COUNT);
  }, { signal: pageSignal });
}
