// The start page: the containers that wait for this company or are under a customs hold.

import { fetchList } from "./api.js";
import { createContainerRow, createCorrectionRow } from "./custody.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { startRefreshLoop } from "./refresh.js";
import { getLedgerEnd } from "./status.js";

const INITIAL_ROW_COUNT = 10;
const LIST_REFRESH_INTERVAL_MS = 5000;

/**
 * @typedef {object} ListDefinition
 * @property {string} id
 * @property {string} title
 * @property {string} [path] The default is "containers".
 * @property {string} [companyParameter] The query parameter that takes this company's name.
 * @property {Record<string, string>} [filter]
 */

/** @type {ListDefinition[]} */
const LISTS = [
  { id: "offers", title: "Offers that wait for your answer", companyParameter: "offered_to" },
  { id: "requests", title: "Receivers' reports to confirm", companyParameter: "holder", filter: { requested: "true" } },
  { id: "corrections", title: "Open corrections", path: "corrections" },
  { id: "own-holds", title: "Customs holds in your custody", companyParameter: "holder", filter: { on_hold: "true" } },
  { id: "all-holds", title: "All customs holds", filter: { on_hold: "true" } },
];

/** @param {ListPage} page */
function createRows(page) {
  return page.containers?.map(createContainerRow) ?? page.corrections?.map(createCorrectionRow);
}

/**
 * @param {AbortSignal} pageSignal
 * @param {ListDefinition} definition
 */
function createListPanel(pageSignal, { id, title, path = "containers", companyParameter, filter }) {
  const problem = createElement("p", "bad");
  const list = createElement("ul", "rows");
  const moreButton = createElement("button", "", "Show more");
  moreButton.hidden = true;
  let rowCount = INITIAL_ROW_COUNT;

  const refreshNow = startRefreshLoop(pageSignal, problem, async (signal) => {
    const parameters = { ...filter };
    if (companyParameter) {
      parameters[companyParameter] = (await getLedgerEnd(signal)).company;
    }
    const { items, lastPage } = await fetchList(signal, path, parameters, rowCount, createRows);
    const emptyText = lastPage.next_page_token ? "The search is incomplete, and has found none yet." : "None.";
    updateChildren(list, items.length ? items : [createElement("li", "muted", emptyText)]);
    moreButton.hidden = !lastPage.next_page_token;
  }, LIST_REFRESH_INTERVAL_MS);
  moreButton.addEventListener("click", () => {
    rowCount *= 2;
    refreshNow();
  });

  const panel = createElement("section", "panel", createElement("h2", "", title), problem, list, moreButton);
  panel.id = id;
  return panel;
}

/** @param {AbortSignal} signal */
export function openListsPage(signal) {
  getElement("lists-page").replaceChildren(...LISTS.map((definition) => createListPanel(signal, definition)));
}
