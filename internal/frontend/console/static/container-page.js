// The page of one container: its present state, its history and its receipt.

import { fetchList, fetchText, parseJson } from "./api.js";
import { createCustodySummary } from "./custody.js";
import { getElement, getInput, updateChildren } from "./dom.js";
import { bindReceiptForm } from "./receipt.js";
import { startRefreshLoop } from "./refresh.js";
import { getContainerPath } from "./routes.js";
import { createTimelineItem } from "./timeline.js";

const INITIAL_ENTRY_COUNT = 50;
// The history is also read again while the container is unchanged, because a proposed correction can expire.
const HISTORY_LIFETIME_MS = 15_000;

/**
 * @param {AbortSignal} pageSignal
 * @param {string} number
 */
export function openContainerPage(pageSignal, number) {
  const path = getContainerPath(number);
  let entryCount = INITIAL_ENTRY_COUNT;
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
    updateChildren(getElement("timeline"), items.map((entry) => createTimelineItem(entry, !isExcess)));
    getElement("older").hidden = !lastPage.next_page_token;
    getElement("excess-choice").hidden = !lastPage.has_excess_remarks && !isExcess;
    shownText = text;
    historyExpiryMs = performance.now() + HISTORY_LIFETIME_MS;
  }

  getElement("container").hidden = true;
  getElement("timeline").replaceChildren();
  getInput("excess").checked = false;
  bindReceiptForm(pageSignal, "container-receipt", "container", number);
  const refreshNow = startRefreshLoop(pageSignal, getElement("container-problem"), refreshContainer);

  /** @param {number} nextEntryCount */
  function reloadHistory(nextEntryCount) {
    entryCount = nextEntryCount;
    historyExpiryMs = 0;
    refreshNow();
  }

  getElement("older").addEventListener("click", () => {
    reloadHistory(2 * entryCount);
  }, { signal: pageSignal });
  getElement("excess").addEventListener("change", () => {
    reloadHistory(INITIAL_ENTRY_COUNT);
  }, { signal: pageSignal });
}
