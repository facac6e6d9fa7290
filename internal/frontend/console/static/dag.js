// Draws the ends of the private and the shared chain as two lanes, with the links between them.

import { createSvgElement } from "./dom.js";

export const LANE_LENGTH = 11;

const NODE_WIDTH = 102;
const NODE_HEIGHT = 54;
const COLUMN_WIDTH = 120;
const PRIVATE_TOP = 22;
const SHARED_TOP = 136;
const HEIGHT = 236;
const MAX_LABEL_LENGTH = 15;

function findLink(entry, relation) {
  return entry.links.find((link) => link.relation === relation)?.position;
}

function truncateLabel(text) {
  return text.length > MAX_LABEL_LENGTH ? `${text.slice(0, MAX_LABEL_LENGTH - 1)}…` : text;
}

// Returns an entry's title and subject.
function describeEntry(entry) {
  if (entry.transaction) {
    const [name, fields] = Object.entries(entry.transaction)[0];
    const title = entry.result.status === "REJECTED" ? "rejected" : name;
    return [title, fields.container ?? fields.key ?? fields.company ?? fields.contract ?? ""];
  }
  if (entry.slot) {
    return [`slot ${entry.slot.number}`, entry.slot.batches.map((batch) => batch.origin).join(", ")];
  }
  if (entry.weave) {
    return ["weave", `to #${entry.weave.shared_size - 1}`];
  }
  return [entry.kind.toLowerCase(), entry.anchor_batch_number ? `batch ${entry.anchor_batch_number}` : ""];
}

function drawNode({ entry, lane, left, top }, onSelect) {
  const [title, subject] = describeEntry(entry);
  const classes = ["node", lane, entry.kind.toLowerCase(), entry.result?.status.toLowerCase() ?? ""];
  const center = NODE_WIDTH / 2;
  const node = createSvgElement("g", { class: classes.join(" "), transform: `translate(${left} ${top})`, tabindex: 0, role: "button" },
    createSvgElement("title", {}, `${entry.position}: ${title} ${subject}`),
    createSvgElement("rect", { width: NODE_WIDTH, height: NODE_HEIGHT, rx: 6 }),
    createSvgElement("text", { x: center, y: 16, "font-weight": "bold" }, truncateLabel(title)),
    createSvgElement("text", { x: center, y: 31 }, truncateLabel(subject)),
    createSvgElement("text", { x: center, y: 46, class: "muted" }, `#${entry.position.split(":")[1]}`));
  node.addEventListener("click", () => onSelect(entry.position));
  node.addEventListener("keydown", (event) => event.key === "Enter" && onSelect(entry.position));
  return node;
}

function computePath(kind, from, to) {
  if (kind === "previous") {
    return `M${from.left} ${from.top + NODE_HEIGHT / 2}H${to.left + NODE_WIDTH}`;
  }
  const [fromX, toX] = [from.left + NODE_WIDTH / 2, to.left + NODE_WIDTH / 2];
  if (kind === "container") {
    const bottom = SHARED_TOP + NODE_HEIGHT;
    return `M${fromX - 12} ${bottom}C${fromX - 12} ${bottom + 32} ${toX + 12} ${bottom + 32} ${toX + 12} ${bottom}`;
  }
  const [privateY, sharedY] = [PRIVATE_TOP + NODE_HEIGHT, SHARED_TOP];
  const [fromY, toY] = kind === "weave" ? [privateY, sharedY] : [sharedY, privateY];
  const middle = (privateY + sharedY) / 2;
  return `M${fromX} ${fromY}C${fromX} ${middle} ${toX} ${middle} ${toX} ${toY}`;
}

// Returns [kind, from position, to position] for each link.
function listEdges(company, privateEntries, sharedEntries) {
  const edges = [...privateEntries, ...sharedEntries].flatMap((entry) =>
    ["previous", "container"].map((relation) => [relation, entry.position, findLink(entry, relation)]));
  privateEntries.forEach((entry, index) => {
    // Consecutive entries that follow the same shared entry get one edge.
    const target = findLink(entry, "shared");
    if (index === 0 || target !== findLink(privateEntries[index - 1], "shared")) {
      edges.push(["weave", entry.position, target]);
    }
    const isAnchored = (batch) => batch.origin === company && batch.number === entry.anchor_batch_number;
    edges.push(["anchor", sharedEntries.find((shared) => shared.slot?.batches.some(isAnchored))?.position, entry.position]);
  });
  return edges;
}

export function drawDag(svg, company, privateEntries, sharedEntries, onSelect) {
  const nodes = new Map();
  for (const [lane, entries, top] of [["private", privateEntries, PRIVATE_TOP], ["shared", sharedEntries, SHARED_TOP]]) {
    entries.forEach((entry, index) => nodes.set(entry.position, { entry, lane, top, left: 1 + index * COLUMN_WIDTH }));
  }
  const paths = listEdges(company, privateEntries, sharedEntries)
    .filter(([, from, to]) => nodes.has(from) && nodes.has(to))
    .map(([kind, from, to]) =>
      createSvgElement("path", { class: kind, d: computePath(kind, nodes.get(from), nodes.get(to)), "marker-end": "url(#arrow)" }));
  svg.setAttribute("viewBox", `0 0 ${(LANE_LENGTH - 1) * COLUMN_WIDTH + NODE_WIDTH + 2} ${HEIGHT}`);
  svg.replaceChildren(
    createSvgElement("marker", { id: "arrow", viewBox: "0 0 8 8", refX: 8, refY: 4, markerWidth: 5, markerHeight: 5, orient: "auto" },
      createSvgElement("path", { d: "M0 0L8 4L0 8Z" })),
    createSvgElement("text", { y: 12, class: "muted" }, `Private chain: only ${company} sees it`),
    createSvgElement("text", { y: HEIGHT - 4, class: "muted" }, "Shared chain: the same at every member"),
    ...paths,
    ...[...nodes.values()].map((node) => drawNode(node, onSelect)));
}
