// A container's present state, in full and as a row of a list. "Hold" always means a customs hold.

import { createElement, createFieldList } from "./dom.js";
import { describeAccess, formatTime } from "./format.js";
import { createContainerLink, createEntryLink } from "./routes.js";

const UNCERTAIN_OPERATOR_NOTICE = "An offline recovery can have lost the acceptance of this assignment. "
  + "No company reads the details as the operator until it is accepted or cancelled.";

/**
 * @param {string | undefined} name
 * @param {boolean} isWithOutsideParty
 */
export function describeOutsideParty(name, isWithOutsideParty) {
  return name ?? (isWithOutsideParty && createElement("em", "muted", "name not readable"));
}

/** @param {Container} container */
function describeHolder(container) {
  return container.holder ? `In the custody of ${container.holder}` : "Its registration was annulled";
}

/** @param {string | undefined} site A company, or "role:" and a role. */
export function describeSite(site) {
  return site?.replace(/^role:/, "companies with the role ");
}

/**
 * Returns the open offer, the open requests and the open assignment.
 * @param {Container} container
 */
function listUnanswered({ offer, requests, assignment }) {
  return [
    ...offer ? [{ ...offer, title: `Offered to ${offer.to}` }] : [],
    ...requests.map((request) => ({ ...request, title: `${request.receiver} reports that it received it` })),
    ...assignment ? [{ ...assignment, title: `${assignment.assigner} names ${assignment.to} as operator` }] : [],
  ];
}

/** @param {Container["holds"][number]} hold */
function createHoldNotice(hold) {
  return createElement("div", "notice bad",
    createElement("strong", "", `Customs hold by ${hold.issuer}`), " ", createEntryLink(hold.position),
    createFieldList([
      ["Blocks", hold.scope === "all" ? "every move" : hold.scope],
      ["Only at", describeSite(hold.site)],
      ["Reason", hold.reason],
    ]),
    createElement("p", "muted", describeAccess(hold.details_access)));
}

/** @param {Container} container */
export function createCustodySummary(container) {
  return [
    createElement("h2", "number", container.container),
    createElement("p", "holder", describeHolder(container)),
    createFieldList([
      ["With outside party", describeOutsideParty(container.outside_party, container.with_outside_party)],
      ["Previous custody", container.previous_holder],
      ["Operator", container.operator],
      ["Customs hold", !container.holds.length && "none"],
      ["Version", String(container.version)],
    ]),
    ...container.holds.map(createHoldNotice),
    ...listUnanswered(container).map(({ title, position, expiry }) => createElement("div", "notice warning",
      createElement("strong", "", title), " ", createEntryLink(position),
      createFieldList([["Needs an answer by", formatTime(expiry)]]))),
    ...container.assignment?.uncertain ? [createElement("p", "notice bad", UNCERTAIN_OPERATOR_NOTICE)] : [],
  ];
}

/** @param {Container} container */
export function createContainerRow(container) {
  const holds = container.holds.map(({ issuer, site }) => [issuer, describeSite(site)].filter(Boolean).join(" at "));
  const issuers = [...new Set(holds)].join(", ");
  return createElement("li", "", createContainerLink(container.container),
    createElement("span", "muted", describeHolder(container)),
    issuers && createElement("span", "badge bad", `Customs hold by ${issuers}`),
    ...listUnanswered(container).map(({ title, expiry }) =>
      createElement("span", "badge warning", `${title}, expires ${formatTime(expiry)}`)));
}

/** @param {Correction} correction */
export function createCorrectionRow(correction) {
  return createElement("li", "", createContainerLink(correction.container),
    createElement("span", "muted", `${correction.proposer} proposes a ${correction.reverse ? "reversal" : "change"}`),
    createElement("span", "badge warning", `Waiting for ${correction.counterparty}`));
}
