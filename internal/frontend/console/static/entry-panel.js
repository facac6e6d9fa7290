// The panel of the selected entry.

import { createElement, createFieldList, getElement, showText, updateChildren } from "./dom.js";
import { describeEntry, getOperation, parsePosition } from "./entry.js";
import { formatTime } from "./format.js";
import { createContainerLink, createEntryLink } from "./routes.js";
import { createEventDetails, getActionTitle } from "./timeline.js";

/** @type {Record<string, string>} */
const RELATION_LABELS = {
  previous: "Previous entry", shared: "Follows", container: "Container's previous entry", reference: "Refers to",
  transfer: "Written with the handoff",
};

/** @param {Entry} entry */
function describeOutcome(entry) {
  if (entry.result?.status === "REJECTED") {
    return createElement("span", "bad", `rejected as ${entry.result.code ?? ""}: ${entry.result.reason ?? ""}`);
  }
  return entry.result && ["committed", getActionTitle(entry)].filter(Boolean).join(": ");
}

/**
 * @param {Entry} entry
 * @param {string} json The entry as the node sent it, because JSON.parse rounds the numbers in a record's value.
 */
export function showEntry(entry, json) {
  const { container } = getOperation(entry);
  const accused = entry.equivocating_company;
  const { isShared } = parsePosition(entry.position);
  /** @type {[string, Node][]} */
  const links = entry.links.map((link) => [
    RELATION_LABELS[link.relation] ?? link.relation, createEntryLink(link.position),
  ]);
  updateChildren(getElement("entry-summary"), [
    createElement("h2", "", `${entry.position}: ${describeEntry(entry).title}`),
    createFieldList([
      ["Container", container && createContainerLink(container)],
      ["Evidence", accused && createElement("strong", "bad", `${accused} signed conflicting messages`)],
      ["Outcome", describeOutcome(entry)],
      ["From", entry.giver],
      ["To", entry.receiver ?? (entry.transaction?.disclose ?? entry.transaction?.assign_operator)?.to],
      [accused ? "Reported by" : "Entered by", entry.origin],
      ["Credential", entry.credential],
      ["Commit time", entry.time && formatTime(entry.time)],
      ...links,
    ]),
    createEventDetails(entry),
    createElement("p", "muted", container && "This is the entry as it was sent. Its container shows later changes."),
  ]);
  showText(getElement("entry-json"), json);
  showText(getElement("entry-download"), isShared ? "Download receipt" : "Download a receipt that discloses it");
  getElement("entry-disclosure").hidden = entry.details_access !== "DECRYPTED";
  getElement("entry-receipt").hidden = !entry.transaction;
  getElement("entry").hidden = false;
}
