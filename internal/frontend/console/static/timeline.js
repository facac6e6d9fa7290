// The items of a container's history. Each shows its own state and names the entry that it answers, because the
// entry that changed it need not be its neighbour.

import { describeOutsideParty, describeSite } from "./custody.js";
import { createElement, createFieldList } from "./dom.js";
import { findLink, getOperation } from "./entry.js";
import { describeAccess, formatIdentifier, formatTime } from "./format.js";
import { createEntryLink } from "./routes.js";

/** @type {Record<string, string>} */
const ACTION_TITLES = {
  registered: "Registration", transferred: "Handoff", offered: "Offer", accepted: "Acceptance", declined: "Refusal",
  cancelled: "Cancellation", held: "Customs hold", released: "Customs release", remarked: "Remark", moved: "Movement",
  correction_proposed: "Proposed correction", corrected: "Correction", reversed: "Reversal",
  correction_declined: "Refusal", annulment_approved: "Approval of an annulment", annulled: "Annulment",
  received: "Handoff reported by the receiver", requested: "Receiver's report", retracted: "Retraction",
  carried_over: "Carry-over to new rules", disclosed: "Disclosure",
  operator_assigned: "Operator assignment", operator_accepted: "New operator",
  operator_cancelled: "Cancelled assignment", operator_ended: "End of the operator",
};

/** @type {Record<string, string>} */
const EVENT_NAMES = {
  LOAD: "loaded", DISC: "discharged", GTIN: "gate in", GTOT: "gate out", STUF: "stuffed", STRP: "stripped",
  PICK: "picked up", DROP: "dropped off", INSP: "inspected", RSEA: "resealed", RMVD: "seal removed",
};

/** @type {Record<string, string>} The other states mean that the entry has no effect. */
const STATE_CLASSES = { open: "warning", accepted: "good", released: "good", confirmed: "good", corrected: "good" };

/** @param {Entry} entry */
export function getActionTitle(entry) {
  const action = entry.result?.action ?? "";
  if (action === "correction_proposed" && getOperation(entry).reverse) {
    return "Proposed reversal";
  }
  return ACTION_TITLES[action] ?? formatIdentifier(action);
}

/** @param {Entry} entry */
function createStateBadge({ custody_status: status, result }) {
  if (!status?.state) {
    return undefined;
  }
  if (status.state === "open" && result?.action === "held") {
    return createElement("span", "state badge bad", "in force");
  }
  return createElement("span", `state badge ${STATE_CLASSES[status.state] ?? "muted"}`,
    status.state === "open" ? "waiting for an answer" : status.state,
    ...status.changed_by ? [" at ", createEntryLink(status.changed_by)] : []);
}

/**
 * Returns the recorded fields, and apart from them the remark, whose text its sender chose freely.
 * @param {Entry} entry
 */
export function createEventDetails(entry) {
  const operation = getOperation(entry);
  const event = entry.custody_status ? entry.custody_status.event ?? {} : operation;
  const { details_access: access, with_outside_party: isWithOutsideParty } = entry.custody_status ?? entry;
  const fields = createFieldList([
    ["Event", event.event_type && `${event.event_type} (${EVENT_NAMES[event.event_type] ?? "unknown"})`],
    ["Event time", event.event_time && formatTime(event.event_time)],
    ["Location", event.location],
    ["Facility", event.facility],
    ["Vessel", event.vessel],
    ["Voyage", event.voyage],
    ["Load", event.load],
    ...(event.seals ?? []).map((seal) => /** @type {[string, string]} */ (["Seal", seal])),
    ["Outside party", describeOutsideParty(event.outside_party, isWithOutsideParty)],
    ["Blocks", operation.hold_scope === "all" && "every move"],
    ["Only at", describeSite(operation.hold_site)],
    ["Expiry", operation.offer_expiry && formatTime(operation.offer_expiry)],
    ["Removes", operation.clear_fields?.map(formatIdentifier).join(", ")],
  ]);
  const remark = event.remark && createElement("figure", "remark",
    createElement("figcaption", "", "Remark, as free text"), createElement("blockquote", "", event.remark));
  const accessNote = createElement("p", access === "UNDECRYPTABLE" ? "bad" : "muted", describeAccess(access));
  return createElement("div", "event", fields, remark, accessNote);
}

/**
 * @param {Entry} entry
 * @param {boolean} isStatusExpected False for an excess remark.
 */
export function createTimelineItem(entry, isStatusExpected) {
  const status = entry.custody_status;
  // The link of a refused correction leads to the entry that stays uncorrected.
  const isRefusedCorrection = entry.result?.action === "correction_declined";
  const reference = isRefusedCorrection ? getOperation(entry).reference : findLink(entry, "reference");
  const corrections = status?.corrected_by.filter((position) => position !== status.changed_by) ?? [];
  const recipient = !entry.giver && getOperation(entry).to;
  const item = createElement("li", status?.state && !STATE_CLASSES[status.state] ? "ineffective" : "",
    createElement("p", "title",
      createElement("strong", "", getActionTitle(entry)),
      entry.giver && ` ${entry.giver} → ${entry.receiver ?? ""}`,
      recipient && ` to ${recipient}`,
      entry.result?.action === "operator_accepted" && ` ${entry.origin ?? ""}`,
      ...reference ? [" for ", createEntryLink(reference)] : [], " ", createStateBadge(entry)),
    createEventDetails(entry),
    createElement("p", "muted source", createEntryLink(entry.position),
      ` · entered by ${entry.origin ?? ""}`, entry.time && ` · ${formatTime(entry.time)}`,
      ...entry.disclosed_by ? [" · disclosed to you at ", createEntryLink(entry.disclosed_by)] : [],
      ...corrections.flatMap((position) => [" · corrected at ", createEntryLink(position)])),
    isStatusExpected && !status && createElement("p", "warning", "Later changes to this entry are not shown."));
  item.dataset.position = entry.position;
  return item;
}
