// The list of containers. Its filters are the query of the page's URL.

import { createContainerRow, describeOutsideParty } from "./custody.js";
import { createElement, createFieldList, getElement } from "./dom.js";
import { describeAccess, formatTime } from "./format.js";
import { showListPanels } from "./list-panel.js";

const DURATION_NAMES = ["held_longer_than", "in_yard_longer_than"];
const FILTER_NAMES = ["holder", "owner", "state", "location", "facility", "vessel", "voyage", ...DURATION_NAMES];

/**
 * Returns the query in the spelling of the form. A company that the user has entered replaces that of the scope.
 * @param {string} queryText
 */
function parseQuery(queryText) {
  const query = new URLSearchParams(queryText);
  const scope = ["owner", "all"].find((name) => name === query.get("scope")) ?? "holder";
  query.set("scope", query.get(scope) ? "all" : scope);
  query.set("state", (query.get("state") ?? "").trim().toLowerCase().replace(/[\s_]+/g, "-"));
  return query;
}

/**
 * Returns the query parameters of the API's list. The scope names the filter that gets company.
 * @param {URLSearchParams} query
 * @param {string} company
 */
function getInventoryFilter(query, company) {
  const filter = Object.fromEntries([...query].filter(([name, value]) => FILTER_NAMES.includes(name) && value));
  const scope = query.get("scope") ?? "all";
  if (scope !== "all") {
    filter[scope] = company;
  }
  for (const name of DURATION_NAMES.filter((duration) => /^\d+$/.test(filter[duration] ?? ""))) {
    filter[name] = `${filter[name] ?? ""}d`;
  }
  return filter;
}

/**
 * Shows query in the form of the filters, whose submission changes the URL.
 * @param {AbortSignal} signal
 * @param {URLSearchParams} query
 */
function bindFilterForm(signal, query) {
  const form = /** @type {HTMLFormElement} */ (getElement("filters"));
  const controls = [...form.querySelectorAll("select"), ...form.querySelectorAll("input")];
  /** @param {URLSearchParams} shown */
  function showQuery(shown) {
    for (const control of controls) {
      control.value = shown.get(control.name) ?? "";
    }
  }
  showQuery(query);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const values = controls.map(({ name, value }) => [name, value.trim()]).filter(([, value]) => value);
    const submitted = new URLSearchParams(values).toString();
    showQuery(parseQuery(submitted));
    location.hash = `#/containers?${submitted}`;
  }, { signal });
}

/** @param {Container} container */
function createInventoryRow(container) {
  const row = createContainerRow(container);
  const event = container.last_event;
  row.append(createFieldList([
    ["State", container.state?.replace("-", " ")],
    ["Held since", container.held_since && formatTime(container.held_since)],
    ["In yard since", container.in_yard_since && formatTime(container.in_yard_since)],
    ["Location", container.location],
    ["Facility", container.facility],
    ["Vessel", container.vessel],
    ["Voyage", container.voyage],
    ["Last event", event?.event_type],
    ["Event time", event?.event_time && formatTime(event.event_time)],
    ["With outside party", describeOutsideParty(container.outside_party, container.with_outside_party)],
    [container.operator ? "Operator" : "Owner", container.owner],
  ]), createElement("p", "muted", event && describeAccess(event.details_access)));
  return row;
}

/**
 * @param {Record<string, string>} filter
 * @param {number} unreadableCount
 * @param {boolean} isTotal False if the list has further pages.
 */
function describeUnreadableCount(filter, unreadableCount, isTotal) {
  if (!["location", "facility", "vessel", "voyage"].some((name) => filter[name]) || (isTotal && !unreadableCount)) {
    return "";
  }
  const count = unreadableCount.toLocaleString("en");
  return `Containers left out, because your company cannot read their details: ${count}`
    + (isTotal ? "" : " so far. The rest of the list may have more.");
}

/**
 * @param {AbortSignal} signal
 * @param {string} queryText
 */
export function openInventoryPage(signal, queryText) {
  const query = parseQuery(queryText);
  bindFilterForm(signal, query);
  showListPanels(signal, getElement("inventory-list"), [{
    id: "inventory",
    title: "Containers",
    getFilter: (company) => getInventoryFilter(query, company),
    createRows: (page) => page.containers?.map(createInventoryRow),
    describeUnreadableCount,
  }]);
}
