// The download of a receipt.

import { describeError, fetchText, parseJson } from "./api.js";
import { createElement, getElement } from "./dom.js";

// A history's receipt waits for a certified state.
const RECEIPT_TIMEOUT_MS = 60_000;

/**
 * @param {string} fileName
 * @param {string} text
 */
function saveFile(fileName, text) {
  const link = createElement("a", "");
  link.download = fileName;
  link.href = URL.createObjectURL(new Blob([text], { type: "application/json" }));
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * Resets the form with formId, and makes it download the receipt of subject until signal is aborted.
 * @param {AbortSignal} signal
 * @param {string} formId
 * @param {"container" | "position"} subjectParameter
 * @param {string} subject
 */
export function bindReceiptForm(signal, formId, subjectParameter, subject) {
  const form = /** @type {HTMLFormElement} */ (getElement(formId));
  const progress = /** @type {Element} */ (form.querySelector("[role=status]"));
  const baseName = `receipt-${subject.replace(":", "-").replace(/[^\w.-]/g, "")}`;

  async function downloadReceipt() {
    const parameters = { [subjectParameter]: subject };
    if (new FormData(form).has("disclose")) {
      parameters.disclose = "all";
    }
    progress.textContent = "The node is preparing the receipt…";
    try {
      const text = await fetchText(signal, "receipt", parameters, RECEIPT_TIMEOUT_MS);
      const hasPrivateEntry = "private" in /** @type {object} */ (parseJson(text));
      const fileName = `${baseName}${parameters.disclose || hasPrivateEntry ? "-disclosed" : ""}.json`;
      saveFile(fileName, text);
      progress.textContent = `Verify it with: nerova receipt verify --genesis genesis.json ${fileName}`;
    } catch (error) {
      if (!signal.aborted) {
        progress.replaceChildren(createElement("span", "bad", describeError(error)));
      }
    }
  }

  form.reset();
  progress.textContent = "";
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void downloadReceipt();
  }, { signal });
}
