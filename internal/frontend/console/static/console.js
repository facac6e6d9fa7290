// The console's state: sign-in, the refresh loop and every panel but the DAG.

import { LANE_LENGTH, drawDag } from "./dag.js";
import { createElement, createSvgElement, formatTime, getElement, showText } from "./dom.js";

const TOKEN_KEY = "nerova-token";
const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_SAMPLE_COUNT = 60;
const TIMELINE_PAGE_SIZE = 50;

// Recent statuses, oldest first.
let samples = [];
// Each start of a refresh loop or a lookup supersedes the previous one.
let loopNumber = 0;
let lookupNumber = 0;
// The chain sizes that the DAG shows.
let drawnSizes = "";

class AuthenticationError extends Error {}

async function fetchText(path, parameters = {}) {
  const response = await fetch(`../v1/${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const text = await response.text();
  if (!response.ok) {
    throw new (response.status === 401 ? AuthenticationError : Error)(JSON.parse(text).message);
  }
  return text;
}

async function fetchJson(path, parameters) {
  return JSON.parse(await fetchText(path, parameters));
}

function createFigure(scope, label, text, note, series) {
  const peak = Math.max(...series, 1e-9);
  const step = 100 / Math.max(series.length - 1, 1);
  const points = series.map((value, index) => `${index * step},${28 - (26 * value) / peak}`).join(" ");
  return createElement("div", "panel",
    createElement("span", "", label), createElement("strong", "", text), createElement("span", "muted", note),
    createSvgElement("svg", { class: scope, viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": true },
      createSvgElement("polyline", { points })));
}

function formatNumber(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
}

function createRateFigure(scope, label) {
  const field = `${scope}_size`;
  const rates = samples.slice(1).map((sample, index) =>
    (1000 * (sample[field] - samples[index][field])) / (Date.parse(sample.time) - Date.parse(samples[index].time)));
  const text = rates.length ? `${formatNumber(rates.at(-1))}/s` : "–";
  return createFigure(scope, label, text, `${formatNumber(samples.at(-1)[field])} in the chain`, rates);
}

function createLatencyFigure(scope, label) {
  const latencies = samples.map((sample) => sample[`${scope}_latency`]);
  const latest = latencies.at(-1);
  const [text, note] = latest.request_count
    ? [`${formatNumber(latest.p99_ms)} ms`, `median ${formatNumber(latest.p50_ms)} ms, at this node`]
    : ["–", "no recent request at this node"];
  return createFigure(scope, label, text, note, latencies.map((latency) => latency.p99_ms));
}

function createCompanyTile(company, status) {
  let [className, health] = ["muted", "unknown"];
  if (company.proven_dishonest) {
    [className, health] = ["bad", "equivocated"];
  } else if (company.connected === false) {
    [className, health] = ["bad", "unreachable"];
  } else if (company.problem) {
    [className, health] = ["warning", "degraded"];
  } else if (company.connected) {
    [className, health] = ["good", "connected"];
  }
  const isProposer = company.name === status.proposer;
  const notes = [isProposer && "proposer", company.name === status.company && "this company", className === "warning" && company.problem];
  return createElement("li", isProposer ? "proposer" : "",
    createElement("strong", "", company.name), createElement("span", className, `● ${health}`),
    createElement("span", "muted", notes.filter(Boolean).join(", ")));
}

function showStatus(status) {
  getElement("identity").textContent = [
    status.node, status.role === "leader" ? "leader" : `${status.role}, leader ${status.leader ?? "unknown"}`,
    `epoch ${status.epoch}`, `proposer ${status.proposer ?? "unknown"}`,
  ].join(" · ");
  showText(getElement("stall"), status.stall_reason && `Writes are stalled: ${status.stall_reason}`);
  getElement("companies").replaceChildren(...status.companies.map((company) => createCompanyTile(company, status)));
  if (status.serving) {
    samples = [...samples.slice(1 - MAX_SAMPLE_COUNT), status];
    getElement("figures").replaceChildren(
      createRateFigure("private", "Private entries"), createRateFigure("shared", "Shared entries"),
      createLatencyFigure("private", "Private write latency, p99"), createLatencyFigure("shared", "Shared write latency, p99"));
  }
}

async function refreshEvidence() {
  const { evidence } = await fetchJson("evidence");
  const items = evidence.map((proof) => createElement("li", "",
    createElement("strong", "bad", proof.company), " signed conflicting messages",
    createElement("div", "muted", `${formatTime(proof.time)}, reported by ${proof.reporter} at ${proof.position}`)));
  getElement("evidence").replaceChildren(...(items.length ? items : [createElement("li", "muted", "None is recorded.")]));
}

async function fetchChainEnd(view, chainName, size) {
  const after = size > LANE_LENGTH ? `${chainName}:${size - LANE_LENGTH - 1}` : "";
  return (await fetchJson("entries", { view, after, page_size: Math.min(size, LANE_LENGTH) })).entries;
}

async function showEntry(position) {
  // The text is shown as sent, because JSON.parse would round the numbers in a record's value.
  showText(getElement("entry"), await fetchText(`entries/${position}`).catch((error) => error.message));
}

async function refreshDag(status) {
  const sizes = `${status.private_size} ${status.shared_size}`;
  if (getElement("pause").checked || sizes === drawnSizes) {
    return;
  }
  const [privateEntries, sharedEntries] = await Promise.all([
    // Just after a restore, the lane would start in the previous generation.
    fetchChainEnd("private", status.position.split(":")[0], status.private_size).catch(() => []),
    fetchChainEnd("shared", "shared", status.shared_size),
  ]);
  drawDag(getElement("dag"), status.company, privateEntries, sharedEntries, showEntry);
  drawnSizes = sizes;
}

function createTimelineItem(entry) {
  const fields = Object.values(entry.transaction)[0];
  const parties = entry.giver ? `by ${entry.origin}, ${entry.giver} → ${entry.receiver}` : `by ${entry.origin}`;
  const details = [
    fields.event_type, fields.location, fields.event_time, fields.load, fields.seals && `seal ${fields.seals.join(", ")}`,
    fields.outside_party && `with ${fields.outside_party}`, fields.remark,
  ];
  return createElement("li", "",
    createElement("strong", "", entry.result.action.replaceAll("_", " ")), ` ${parties} `,
    createElement("span", "muted", `· ${formatTime(entry.time)} · ${entry.position}`),
    createElement("div", "", details.filter(Boolean).join(" · ")));
}

function describeCustody(container) {
  return [
    container.holder ? `${container.container} is held by ${container.holder}` : `The claim to ${container.container} was annulled`,
    `version ${container.version}`, container.outside_party && `with ${container.outside_party}`,
    container.offer && `offered to ${container.offer.to}`, ...container.holds.map((hold) => `on hold by ${hold.issuer}`),
  ].filter(Boolean).join(", ");
}

// Shows a container's newest entries, or appends the page at pageToken.
async function showTimeline(number, pageToken = "") {
  const ownNumber = ++lookupNumber;
  const path = `containers/${encodeURIComponent(number)}`;
  let [summary, history] = ["", { entries: [] }];
  try {
    summary = describeCustody(await fetchJson(path));
    history = await fetchJson(`${path}/history`, { page_size: TIMELINE_PAGE_SIZE, page_token: pageToken });
  } catch (error) {
    summary = error.message;
  }
  if (ownNumber !== lookupNumber) {
    return;
  }
  getElement("custody").textContent = summary;
  getElement("timeline")[pageToken ? "append" : "replaceChildren"](...history.entries.map(createTimelineItem));
  getElement("older").hidden = !history.next_page_token;
  getElement("older").onclick = () => showTimeline(number, history.next_page_token);
}

function showSignedIn(isSignedIn) {
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = getElement("dashboard").hidden = !isSignedIn;
}

async function runRefreshLoop() {
  for (const ownNumber = ++loopNumber; ownNumber === loopNumber;) {
    try {
      const status = await fetchJson("status");
      showSignedIn(true);
      showStatus(status);
      if (status.serving) {
        await Promise.all([refreshEvidence(), refreshDag(status)]);
      }
      showText(getElement("problem"), "");
    } catch (error) {
      if (error instanceof AuthenticationError) {
        sessionStorage.removeItem(TOKEN_KEY);
        showText(getElement("problem"), `Not signed in: ${error.message}`);
        showSignedIn(false);
        return;
      }
      showText(getElement("problem"), `The page is out of date, because a request to the node failed: ${error.message}`);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  getElement("token").value = "";
  runRefreshLoop();
});
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  showTimeline(getElement("container").value);
});

if (sessionStorage.getItem(TOKEN_KEY)) {
  runRefreshLoop();
} else {
  showSignedIn(false);
}
