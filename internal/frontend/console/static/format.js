// The text of values that several pages show.

/** @type {Partial<Record<DetailsAccess, string>>} */
const ACCESS_NOTES = {
  CONFIDENTIAL: "The details are confidential, and your company is not a reader.",
  UNDECRYPTABLE: "Your company is a reader, but its keys do not open the details. Tell your operator.",
  UNAVAILABLE: "The details are unavailable at present. Their key has not arrived yet, or the archive is down.",
};

/**
 * Returns why details are missing, or undefined if they are not.
 * @param {DetailsAccess} access
 */
export function describeAccess(access) {
  return ACCESS_NOTES[access];
}

/**
 * Formats an RFC 3339 time to the second, with its own offset.
 * @param {string} text
 */
export function formatTime(text) {
  return `${text.slice(0, 10)} ${text.slice(11, 19)} UTC${text.endsWith("Z") ? "" : text.slice(-6)}`;
}

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
}

/** @param {string} identifier */
export function formatIdentifier(identifier) {
  return identifier.toLowerCase().replaceAll("_", " ");
}
