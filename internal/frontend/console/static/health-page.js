// The health page: rates, latencies, companies, nodes and evidence.

import { fetchJson } from "./api.js";
import { createElement, createSvgElement, getElement, updateChildren } from "./dom.js";
import { formatNumber, formatTime } from "./format.js";
import { startRefreshLoop } from "./refresh.js";
import { createEntryLink } from "./routes.js";
import { getSamples, getStatus, listWarnings } from "./status.js";

/** @typedef {"private" | "shared"} Scope */

// A smaller lag is normal under load.
const MIN_SHOWN_LAG = 100;

/** @type {Record<string, string>} */
const STATE_CLASSES = {
  connected: "good", leader: "good", follower: "good", replica: "good",
  unreachable: "bad", down: "bad", unknown: "muted",
};

/** @param {{scope: Scope, label: string, text: string, note: string, series: number[]}} figure */
function createFigure({ scope, label, text, note, series }) {
  const peak = Math.max(...series, Number.EPSILON);
  const step = 100 / Math.max(series.length - 1, 1);
  const points = series.map((value, index) => `${index * step},${28 - (26 * value) / peak}`).join(" ");
  return createElement("div", "panel",
    createElement("span", "", label), createElement("strong", "", text), createElement("span", "muted", note),
    createSvgElement("svg", { class: scope, viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": true },
      createSvgElement("polyline", { points })));
}

/**
 * @param {Scope} scope
 * @param {string} label
 * @param {NodeStatus} status
 */
function createRateFigure(scope, label, status) {
  const field = /** @type {const} */ (`${scope}_size`);
  const series = getSamples().flatMap((sample, index, samples) => {
    const previous = samples[index - 1] ?? sample;
    const elapsedMs = Date.parse(sample.time) - Date.parse(previous.time);
    return elapsedMs > 0 ? [(1000 * (sample[field] - previous[field])) / elapsedMs] : [];
  });
  const rate = series.at(-1);
  const text = rate === undefined ? "–" : `${formatNumber(rate)}/s`;
  return createFigure({ scope, label, text, note: `${formatNumber(status[field])} in the chain`, series });
}

/**
 * @param {Scope} scope
 * @param {string} label
 * @param {NodeStatus} status
 */
function createLatencyFigure(scope, label, status) {
  const field = /** @type {const} */ (`${scope}_latency`);
  const latency = status[field];
  const series = getSamples().map((sample) => sample[field].p99_ms);
  if (!latency.request_count) {
    return createFigure({ scope, label, text: "–", note: "no recent request at this node", series });
  }
  const note = `median ${formatNumber(latency.p50_ms)} ms, at this node`;
  return createFigure({ scope, label, text: `${formatNumber(latency.p99_ms)} ms`, note, series });
}

/**
 * @param {string} name
 * @param {string} state
 * @param {import("./dom.js").Child[]} notes
 */
function createTile(name, state, ...notes) {
  const stateElement = createElement("span", STATE_CLASSES[state] ?? "warning", `● ${state}`);
  return createElement("li", "", createElement("strong", "", name), stateElement, ...notes);
}

/** @param {CompanyStatus} company */
function getConnectionState(company) {
  if (company.connected === undefined) {
    return "unknown";
  }
  if (!company.connected) {
    return "unreachable";
  }
  return company.problem && !company.proven_dishonest ? "degraded" : "connected";
}

/**
 * @param {CompanyStatus} company
 * @param {NodeStatus} status
 */
function createCompanyTile(company, status) {
  const state = getConnectionState(company);
  const equivocation = company.proven_dishonest && "signed conflicting messages";
  const otherProblem = company.problem !== state && company.problem !== equivocation && company.problem;
  return createTile(company.name, state,
    equivocation && createElement("span", "bad", equivocation),
    otherProblem && createElement("span", "warning", otherProblem),
    company.name === status.proposer && createElement("span", "proposer", "proposer"),
    company.name === status.company && createElement("span", "muted", "this company"));
}

/** @param {MemberStatus} member */
function createNodeTile(member) {
  return createTile(member.name, member.role ?? "unknown",
    member.release && createElement("span", "muted", member.release),
    member.lag >= MIN_SHOWN_LAG && createElement("span", "muted", `${formatNumber(member.lag)} log entries behind`));
}

/** @param {Evidence} evidence */
function createEvidenceItem(evidence) {
  return createElement("li", "",
    createElement("div", "", createElement("strong", "bad", evidence.company), " signed conflicting messages"),
    createElement("div", "muted",
      `${formatTime(evidence.time)}, reported by ${evidence.reporter} at `, createEntryLink(evidence.position)));
}

/** @param {AbortSignal} signal */
async function refreshHealth(signal) {
  const status = await getStatus(signal);
  const warnings = listWarnings(status);
  getElement("warnings").hidden = !warnings.length;
  updateChildren(getElement("warnings"), warnings.map((warning) => createElement("li", "", warning)));
  updateChildren(getElement("companies"), status.companies.map((company) => createCompanyTile(company, status)));
  updateChildren(getElement("nodes"), status.members.map(createNodeTile));
  getElement("figures").hidden = !status.serving;
  updateChildren(getElement("figures"), [
    createRateFigure("private", "Private entries", status),
    createRateFigure("shared", "Shared entries", status),
    createLatencyFigure("private", "Private write latency, p99", status),
    createLatencyFigure("shared", "Shared write latency, p99", status),
  ]);
}

/** @param {AbortSignal} signal */
async function refreshEvidence(signal) {
  const { evidence = [] } = /** @type {ListPage} */ (await fetchJson(signal, "evidence"));
  const items = evidence.map(createEvidenceItem);
  updateChildren(getElement("evidence"), items.length ? items : [createElement("li", "muted", "None is recorded.")]);
}

/** @param {AbortSignal} signal */
export function openHealthPage(signal) {
  startRefreshLoop(signal, getElement("health-problem"), refreshHealth);
  startRefreshLoop(signal, getElement("evidence-problem"), refreshEvidence);
}
