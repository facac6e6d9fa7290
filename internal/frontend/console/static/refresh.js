// Periodic refreshes. Each panel has its own loop, so a slow or forbidden request affects only that panel.

import { describeError } from "./api.js";
import { showText } from "./dom.js";

const REFRESH_INTERVAL_MS = 1000;

/**
 * Calls refresh repeatedly until signal is aborted, and shows its failure in problemElement until then.
 * @param {AbortSignal} signal
 * @param {HTMLElement} problemElement
 * @param {(signal: AbortSignal) => Promise<void>} refresh
 * @returns {() => void} A function that aborts the current call and starts the next one immediately.
 */
export function startRefreshLoop(signal, problemElement, refresh, intervalMs = REFRESH_INTERVAL_MS) {
  let controller = new AbortController();

  /** @param {AbortSignal} loopSignal */
  async function runLoop(loopSignal) {
    const isAborted = () => loopSignal.aborted;
    while (!isAborted()) {
      try {
        await refresh(loopSignal);
        showText(problemElement, "");
      } catch (error) {
        if (!isAborted()) {
          showText(problemElement, describeError(error));
        }
      }
      await new Promise((resolve) => setTimeout(resolve, intervalMs));
    }
  }

  function restartLoop() {
    controller.abort();
    controller = new AbortController();
    void runLoop(AbortSignal.any([signal, controller.signal]));
  }

  showText(problemElement, "");
  signal.addEventListener("abort", () => {
    showText(problemElement, "");
  });
  restartLoop();
  return restartLoop;
}
