// A container's present state, in full and as a row of a list. "Hold" always means a customs hold.

import { createElement, createFieldList } from "./dom.js";
import { describeAccess, formatTime } from "./format.js";
import { createContainerLink, createEntryLink } from "./routes.js";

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

/**
 * Returns the open offer and the open requests.
 * @param {Container} container
 */
function listPendingTransfers({ offer, requests }) {
  return [
    ...offer ? [{ ...offer, title: `Offered to ${offer.to}` }] : [],
    ...requests.map((request) => ({ ...request, title: `${request.receiver} reports that it received it` })),
  ];
}

/** @param {Container["holds"][number]} hold */
function createHoldNotice(hold) {
  return createElement("div", "notice bad",
    createElement("strong", "", `Customs hold by ${hold.issuer}`), " ", createEntryLink(hold.position),
    createFieldList([["Blocks", hold.scope === "all" ? "every move" : hold.scope], ["Reason", hold.reason]]),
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
      ["Customs hold", !container.holds.length && "none"],
      ["Version", String(container.version)],
    ]),
    ...container.holds.map(createHoldNotice),
    ...listPendingTransfers(container).map(({ title, position, expiry }) => createElement("div", "notice warning",
      createElement("strong", "", title), " ", createEntryLink(position),
      createFieldList([["Needs an answer by", formatTime(expiry)]]))),
  ];
}

/** @param {Container} container */
export function createContainerRow(container) {
  const issuers = [...new Set(container.holds.map((hold) => hold.issuer))].join(", ");
  return createElement("li", "", createContainerLink(container.container),
    createElement("span", "muted", describeHolder(container)),
    issuers && createElement("span", "badge bad", `Customs hold by ${issuers}`),
    ...listPendingTransfers(container).map(({ title, expiry }) =>
      createElement("span", "badge warning", `${title}, expires ${formatTime(expiry)}`)));
}

/** @param {Correction} correction */
export function createCorrectionRow(correction) {
  return createElement("li", "", createContainerLink(correction.container),
    createElement("span", "muted", `${correction.proposer} proposes a ${correction.reverse ? "reversal" : "change"}`),
    createElement("span", "badge warning", `Waiting for ${correction.counterparty}`));
}
