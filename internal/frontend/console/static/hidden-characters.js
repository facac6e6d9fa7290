// Makes the characters of a text visible that could hide or reorder a part of it.

// The scripts whose spelling uses the zero-width joiner and non-joiner.
const JOINING_SCRIPTS = [
  "Arabic", "Syriac", "Nko", "Mongolian", "Devanagari", "Bengali", "Gurmukhi", "Gujarati", "Oriya", "Tamil", "Telugu",
  "Kannada", "Malayalam", "Sinhala", "Myanmar", "Khmer",
].map((name) => `\\p{Script_Extensions=${name}}`).join("");

// These sequences contain invisible characters that change how their neighbours are drawn.
const VISIBLE_SEQUENCES = [
  "\\p{RGI_Emoji}",
  "(?<=\\p{Extended_Pictographic}[\\uFE0F\\p{Emoji_Modifier}]?)\\u200D(?=\\p{Extended_Pictographic})",
  "(?<=\\p{Extended_Pictographic})[\\uFE0E\\uFE0F]",
  "(?<=[\\p{Script=Han}\\p{Script=Mongolian}])\\p{Variation_Selector}",
  `(?<=[[${JOINING_SCRIPTS}]&&[\\p{L}\\p{M}]])[\\u200C\\u200D]`,
  "[\\n\\t]",
].join("|");

// U+2800 is the blank Braille pattern.
const HIDDEN_CHARACTER = "[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}\\p{Default_Ignorable_Code_Point}\\u2800]";

const PATTERN = new RegExp(`${VISIBLE_SEQUENCES}|(${HIDDEN_CHARACTER})`, "gv");

/** @param {string} character */
function escapeCharacter(character) {
  const digits = (character.codePointAt(0) ?? 0).toString(16);
  return digits.length > 4 ? `\\U${digits.padStart(8, "0")}` : `\\u${digits.padStart(4, "0")}`;
}

/**
 * Returns text with each invisible or reordering character as an escape. Line breaks of any convention and tabs stay.
 * @param {string} text
 */
export function escapeHiddenCharacters(text) {
  return text.replace(/\r\n?/g, "\n").replace(PATTERN, (match, hidden) => hidden ? escapeCharacter(match) : match);
}
