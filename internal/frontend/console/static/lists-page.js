// The start page: the containers that wait for this company or are under a customs hold.

import { createContainerRow, createCorrectionRow } from "./custody.js";
import { getElement } from "./dom.js";
import { showListPanels } from "./list-panel.js";

/** @type {Omit<import("./list-panel.js").ListDefinition, "createRows">[]} */
const LISTS = [
  { id: "offers", title: "Offers that wait for your answer", getFilter: (company) => ({ offered_to: company }) },
  { id: "requests", title: "Receivers' reports to confirm", getFilter: (holder) => ({ holder, requested: "true" }) },
  { id: "assignments", title: "Assignments to you as operator", getFilter: (company) => ({ assigned_to: company }) },
  { id: "corrections", title: "Open corrections", path: "corrections", getFilter: () => ({}) },
  { id: "own-holds", title: "Customs holds in your custody", getFilter: (holder) => ({ holder, on_hold: "true" }) },
  { id: "all-holds", title: "All customs holds", getFilter: () => ({ on_hold: "true" }) },
];

/** @param {ListPage} page */
function createRows(page) {
  return page.containers?.map(createContainerRow) ?? page.corrections?.map(createCorrectionRow);
}

/** @param {AbortSignal} signal */
export function openListsPage(signal) {
  showListPanels(signal, getElement("lists-page"), LISTS.map((definition) => ({ ...definition, createRows })));
}
