// Accessors of an entry.

import { formatIdentifier } from "./format.js";

/**
 * @param {Entry | undefined} entry
 * @param {string} relation
 */
export function findLink(entry, relation) {
  return entry?.links.find((link) => link.relation === relation)?.position;
}

/**
 * Splits a position. Its chain includes the generation, as in "shared.2".
 * @param {string} position
 */
export function parsePosition(position) {
  const [chain = "", index] = position.split(":");
  return { chain, index: Number(index), isShared: /^shared(\.|$)/.test(chain) };
}

/**
 * @param {Entry} entry
 * @returns {Operation}
 */
export function getOperation(entry) {
  return Object.values(entry.transaction ?? {})[0] ?? {};
}

/** @param {Entry} entry */
export function describeEntry(entry) {
  if (entry.equivocating_company) {
    return { title: "equivocation", subject: entry.equivocating_company };
  }
  if (entry.transaction) {
    const { container, key, company, contract } = getOperation(entry);
    const [name = "transaction"] = Object.keys(entry.transaction);
    return { title: formatIdentifier(name), subject: container ?? key ?? company ?? contract ?? "" };
  }
  if (entry.slot) {
    return { title: `slot ${entry.slot.number}`, subject: entry.slot.batches.map((batch) => batch.origin).join(", ") };
  }
  const title = formatIdentifier(entry.kind);
  if (entry.weave) {
    return { title, subject: `to #${entry.weave.shared_size - 1}` };
  }
  if (entry.activation) {
    return { title, subject: `${entry.activation.contract} v${entry.activation.version}` };
  }
  return { title, subject: entry.anchor_batch_number ? `batch ${entry.anchor_batch_number}` : "" };
}
