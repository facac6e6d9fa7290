// A list that refreshes itself, and has the same length, focus and scroll position after Back.

import { fetchList } from "./api.js";
import { createElement, showText, updateChildren } from "./dom.js";
import { startRefreshLoop } from "./refresh.js";
import { getLedgerEnd } from "./status.js";
import { focusFirstNewItem, getViewState, storeItemCount, trackViewPosition } from "./view-state.js";

const INITIAL_ROW_COUNT = 10;
const LIST_REFRESH_INTERVAL_MS = 5000;

/**
 * @typedef {object} ListDefinition
 * @property {string} id
 * @property {string} title
 * @property {string} [path] The default is "containers".
 * @property {(company: string) => Record<string, string>} getFilter
 * @property {(page: ListPage) => HTMLElement[] | undefined} createRows
 * @property {(filter: Record<string, string>, count: number, isTotal: boolean) => string} [describeUnreadableCount]
 */

/**
 * @param {AbortSignal} pageSignal
 * @param {ListDefinition} definition
 * @param {() => void} onRefreshed Called after each attempt to read the list.
 */
function createListPanel(pageSignal, definition, onRefreshed) {
  const { id, title, path = "containers", getFilter, createRows, describeUnreadableCount } = definition;
  const problem = createElement("p", "alert list-problem");
  problem.role = "alert";
  const list = createElement("ul", "rows");
  list.tabIndex = -1;
  const note = createElement("p", "muted");
  const moreButton = createElement("button", "", "Show more");
  moreButton.hidden = true;
  let rowCount = getViewState().itemCounts?.[id] ?? INITIAL_ROW_COUNT;
  let shownRowCount = 0;
  /** @type {number | undefined} The row that gets the focus once "Show more" has loaded it. */
  let firstNewRowIndex;

  /** @param {AbortSignal} signal */
  async function refreshList(signal) {
    const filter = getFilter((await getLedgerEnd(signal)).company);
    let unreadableCount = 0;
    const { items, lastPage } = await fetchList(signal, path, filter, rowCount, (page) => {
      unreadableCount += page.unreadable_count ?? 0;
      return createRows(page);
    });
    const emptyText = lastPage.next_page_token ? "The search is incomplete, and has found none yet." : "None.";
    updateChildren(list, items.length ? items : [createElement("li", "muted", emptyText)]);
    showText(note, describeUnreadableCount?.(filter, unreadableCount, !lastPage.next_page_token) ?? "");
    if (firstNewRowIndex !== undefined) {
      focusFirstNewItem(list, firstNewRowIndex, moreButton, Boolean(lastPage.next_page_token));
    }
    firstNewRowIndex = undefined;
    shownRowCount = items.length;
    moreButton.hidden = !lastPage.next_page_token;
  }

  const refreshNow = startRefreshLoop(
    pageSignal, problem, (signal) => refreshList(signal).finally(onRefreshed), LIST_REFRESH_INTERVAL_MS);
  moreButton.addEventListener("click", () => {
    firstNewRowIndex = shownRowCount;
    rowCount *= 2;
    storeItemCount(id, rowCount);
    refreshNow();
  });

  const panel = createElement("section", "panel", createElement("h2", "", title), list, note, moreButton, problem);
  panel.id = id;
  return panel;
}

/**
 * Shows the lists in parent. Once all have their rows, it returns to where the user left them.
 * @param {AbortSignal} signal
 * @param {HTMLElement} parent
 * @param {ListDefinition[]} definitions
 */
export function showListPanels(signal, parent, definitions) {
  const restoreViewPosition = trackViewPosition(signal, parent);
  const loading = new Set(definitions);
  parent.replaceChildren(...definitions.map((definition) => createListPanel(signal, definition, () => {
    loading.delete(definition);
    if (!loading.size) {
      restoreViewPosition();
    }
  })));
}
