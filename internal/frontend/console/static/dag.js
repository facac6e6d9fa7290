// Draws a part of the private and the shared chain as two lanes, with the links between them.
// The drawing is one tab stop, and the arrow keys move inside it.

import { createSvgElement, updateChildren } from "./dom.js";
import { describeEntry, findLink, parsePosition } from "./entry.js";
import { LANE_LENGTH } from "./lanes.js";
import { getEntryPath } from "./routes.js";

/**
 * @import { Lanes } from "./lanes.js"
 * @typedef {{entry: Entry, lane: keyof Lanes, left: number, top: number}} DagNode
 * @typedef {{kind: string, from?: string, to?: string}} Edge
 */

const NODE_WIDTH = 102;
const NODE_HEIGHT = 54;
const COLUMN_WIDTH = 120;
const MARGIN = 4;
const LANE_TOPS = { private: MARGIN, shared: 118 };
const HEIGHT = 202;
const MAX_LABEL_LENGTH = 15;

/** @param {string} text */
function truncateLabel(text) {
  return text.length > MAX_LABEL_LENGTH ? `${text.slice(0, MAX_LABEL_LENGTH - 1)}…` : text;
}

/**
 * @param {DagNode} node
 * @param {string} selectedPosition
 * @param {string | undefined} tabStopPosition
 */
function drawNode({ entry, lane, left, top }, selectedPosition, tabStopPosition) {
  const description = describeEntry(entry);
  const title = entry.result?.status === "REJECTED" ? "rejected" : description.title;
  const center = NODE_WIDTH / 2;
  const attributes = {
    class: ["node", lane, entry.kind.toLowerCase(), entry.result?.status.toLowerCase() ?? ""].join(" "),
    href: `#/${getEntryPath(entry.position)}`,
    transform: `translate(${left} ${top})`,
    tabindex: entry.position === tabStopPosition ? 0 : -1,
    "aria-current": entry.position === selectedPosition,
  };
  return createSvgElement("a", attributes,
    createSvgElement("title", {}, `${entry.position}: ${title} ${description.subject}`),
    createSvgElement("rect", { width: NODE_WIDTH, height: NODE_HEIGHT, rx: 6 }),
    createSvgElement("text", { x: center, y: 16, "font-weight": "bold" }, truncateLabel(title)),
    createSvgElement("text", { x: center, y: 31 }, truncateLabel(description.subject)),
    createSvgElement("text", { x: center, y: 46, class: "muted" }, `#${parsePosition(entry.position).index}`));
}

/**
 * @param {string} kind
 * @param {DagNode} from
 * @param {DagNode} to
 */
function computePath(kind, from, to) {
  if (kind === "previous") {
    return `M${from.left} ${from.top + NODE_HEIGHT / 2}H${to.left + NODE_WIDTH}`;
  }
  // The offset separates a transfer edge from the weave edge to the same entry.
  const offset = NODE_WIDTH / 2 + (kind === "transfer" ? 20 : 0);
  const fromX = from.left + offset;
  const toX = to.left + offset;
  if (kind === "container") {
    const bottom = from.top + NODE_HEIGHT;
    return `M${fromX - 12} ${bottom}C${fromX - 12} ${bottom + 32} ${toX + 12} ${bottom + 32} ${toX + 12} ${bottom}`;
  }
  const fromY = from.lane === "private" ? from.top + NODE_HEIGHT : from.top;
  const toY = to.lane === "private" ? to.top + NODE_HEIGHT : to.top;
  const middle = (fromY + toY) / 2;
  return `M${fromX} ${fromY}C${fromX} ${middle} ${toX} ${middle} ${toX} ${toY}`;
}

/** @param {Lanes} lanes */
function listEdges(lanes) {
  /** @type {Edge[]} */
  const edges = [...lanes.private.entries, ...lanes.shared.entries].flatMap((entry) =>
    ["previous", "container", "transfer"].map((kind) => ({ kind, from: entry.position, to: findLink(entry, kind) })));
  lanes.private.entries.forEach((entry, index, entries) => {
    // Consecutive entries that follow the same shared entry get one edge.
    const target = findLink(entry, "shared");
    if (target !== findLink(entries[index - 1], "shared")) {
      edges.push({ kind: "weave", from: entry.position, to: target });
    }
    const slotHeader = lanes.shared.entries.find(({ slot }) =>
      slot?.batches.some((batch) => batch.origin === entry.origin && batch.number === entry.anchor_batch_number));
    edges.push({ kind: "anchor", from: slotHeader?.position, to: entry.position });
  });
  return edges;
}

/**
 * @param {HTMLElement} svg
 * @param {Lanes} lanes
 * @param {string} selectedPosition Empty if no entry is selected.
 */
export function drawDag(svg, lanes, selectedPosition) {
  /** @type {Map<string | undefined, DagNode>} */
  const nodes = new Map();
  // Both lanes end in one column, so that a narrow screen never shows only the empty part of the shorter one.
  const columnCount = Math.max(lanes.private.entries.length, lanes.shared.entries.length);
  for (const lane of /** @type {const} */ (["private", "shared"])) {
    const start = MARGIN + (columnCount - lanes[lane].entries.length) * COLUMN_WIDTH;
    for (const [index, entry] of lanes[lane].entries.entries()) {
      nodes.set(entry.position, { entry, lane, top: LANE_TOPS[lane], left: start + index * COLUMN_WIDTH });
    }
  }
  const paths = listEdges(lanes).flatMap(({ kind, ...edge }) => {
    const from = nodes.get(edge.from);
    const to = nodes.get(edge.to);
    if (!from || !to) {
      return [];
    }
    return [createSvgElement("path", { class: kind, d: computePath(kind, from, to), "marker-end": "url(#arrow)" })];
  });
  const arrow = { id: "arrow", viewBox: "0 0 8 8", refX: 8, refY: 4, markerWidth: 5, markerHeight: 5, orient: "auto" };
  const tabStopPosition = selectedPosition || [...nodes.keys()].at(-1);
  svg.setAttribute("viewBox", `0 0 ${(LANE_LENGTH - 1) * COLUMN_WIDTH + NODE_WIDTH + 2 * MARGIN} ${HEIGHT}`);
  updateChildren(svg, [
    createSvgElement("g", {},
      createSvgElement("marker", arrow, createSvgElement("path", { d: "M0 0L8 4L0 8Z" })), ...paths),
    ...[...nodes.values()].map((node) => drawNode(node, selectedPosition, tabStopPosition)),
  ]);
}

/**
 * Moves the focus and the tab stop along a lane, or to the same column of the other lane.
 * @param {KeyboardEvent} event
 */
export function handleArrowKey(event) {
  const focused = /** @type {SVGElement} */ (event.target);
  const nodes = [.../** @type {Element} */ (event.currentTarget).querySelectorAll("a")];
  const privateNodes = nodes.filter((node) => node.matches(".private"));
  const sharedNodes = nodes.filter((node) => node.matches(".shared"));
  const lane = focused.matches(".private") ? privateNodes : sharedNodes;
  const column = lane.findIndex((node) => node.isSameNode(focused));
  const offsetFromEnd = column - lane.length;
  const target = {
    ArrowLeft: lane[column - 1],
    ArrowRight: lane[column + 1],
    ArrowUp: privateNodes.at(offsetFromEnd) ?? privateNodes[0],
    ArrowDown: sharedNodes.at(offsetFromEnd) ?? sharedNodes[0],
  }[event.key];
  if (target && !event.altKey && !event.metaKey) {
    event.preventDefault();
    for (const node of nodes) {
      node.tabIndex = node === target ? 0 : -1;
    }
    target.focus();
  }
}
