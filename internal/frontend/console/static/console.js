// The entry point: signing in and out, and opening the page that the URL names.

import { describeError, hasStatusCode, hasToken, removeToken, storeToken } from "./api.js";
import { openContainerPage } from "./container-page.js";
import { getElement, getInput, showText } from "./dom.js";
import { openHealthPage } from "./health-page.js";
import { openInventoryPage } from "./inventory-page.js";
import { openLedgerPage } from "./ledger-page.js";
import { openListsPage } from "./lists-page.js";
import { startRefreshLoop } from "./refresh.js";
import { PAGE_NAMES, getSearchPath, parseRoute } from "./routes.js";
import { refreshStatus } from "./status.js";

const PAGES = {
  lists: { title: "Open items", linkId: "lists-link", openPage: openListsPage },
  inventory: { title: "Containers", linkId: "inventory-link", openPage: openInventoryPage },
  container: { title: "Container", linkId: "inventory-link", openPage: openContainerPage },
  ledger: { title: "Ledger", linkId: "ledger-link", openPage: openLedgerPage },
  health: { title: "Health", linkId: "health-link", openPage: openHealthPage },
};

// The stored reason for a sign-out, which is shown after the reload.
const REFUSAL_KEY = "nerova-refusal";

// Aborting a controller ends the requests, refresh loops and event listeners that were started with its signal.
let sessionController = new AbortController();
let pageController = new AbortController();

function openRoute() {
  pageController.abort();
  if (getElement("dashboard").hidden) {
    return;
  }
  pageController = new AbortController();
  const { page, argument } = parseRoute(location.hash);
  const { title, linkId, openPage } = PAGES[page];
  document.title = `${page === "inventory" || !argument ? title : argument} · Nerova`;
  for (const name of PAGE_NAMES) {
    getElement(`${name}-page`).hidden = name !== page;
  }
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.id === linkId ? "page" : null;
  }
  openPage(pageController.signal, argument);
  if (document.activeElement === document.body || !document.activeElement?.checkVisibility()) {
    getElement(`${page}-page`).focus({ preventScroll: true });
    scrollTo(0, 0);
  }
}

function showDashboard() {
  if (!getElement("dashboard").hidden) {
    return;
  }
  getElement("sign-in").hidden = true;
  getElement("sign-out").hidden = false;
  getElement("dashboard").hidden = false;
  openRoute();
}

/** @param {AbortSignal} signal */
async function refreshSession(signal) {
  try {
    await refreshStatus(signal);
    showDashboard();
  } catch (error) {
    if (hasStatusCode(error, 401)) {
      sessionController.abort();
      removeToken();
      if (!getElement("dashboard").hidden) {
        // Only a reload removes all that the token has shown, from the page and from the modules.
        sessionStorage.setItem(REFUSAL_KEY, describeError(error));
        location.reload();
        throw error;
      }
      showText(getElement("problem"), describeError(error));
      getElement("token").focus();
    }
    throw error;
  }
}

// The sign-in form stays until the node has accepted the token.
function startSession() {
  sessionController.abort();
  sessionController = new AbortController();
  startRefreshLoop(sessionController.signal, getElement("problem"), refreshSession);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  try {
    storeToken(getInput("token").value);
    startSession();
  } catch (error) {
    showText(getElement("problem"), describeError(error));
  }
  getInput("token").value = "";
});
getElement("sign-out").addEventListener("click", () => {
  removeToken();
  location.reload();
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = `#/${getSearchPath(getInput("search-text").value)}`;
  getInput("search-text").select();
});
addEventListener("hashchange", openRoute);

showText(getElement("problem"), sessionStorage.getItem(REFUSAL_KEY) ?? "");
sessionStorage.removeItem(REFUSAL_KEY);
if (hasToken()) {
  startSession();
}
