// Lays stages out in rows, with tokens flowing down. A link that skips rows has a waypoint in each.

export const BOX = { width: 184, height: 42 };
const ROW = 64;
const GAP = 16;
const WAYPOINT = 6;
const MARGIN = 48;
const SWEEPS = 24;
// Rows stay within this, or within the widest of them, so that the picture need not shrink.
const USUAL_WIDTH = 800;

// Returns each stage's centre, and each link's points from top to bottom.
export function layOut(count, links) {
  const { order, isBack } = sortStages(count, links);
  const edges = links.map(({ from, to }, index) => (isBack[index] ? [to, from] : [from, to]));
  const nodes = rowsOf(order, edges).map((row) => ({ row, width: BOX.width, above: [], below: [] }));
  const chains = edges.map(([top, bottom]) => {
    const chain = [nodes[top]];
    const steps = [];
    for (let row = nodes[top].row + 1; row <= nodes[bottom].row; row++) {
      const node = row === nodes[bottom].row ? nodes[bottom] : { row, width: WAYPOINT, above: [], below: [] };
      if (node.width === WAYPOINT) nodes.push(node);
      chain.at(-1).below.push(node);
      node.above.push(chain.at(-1));
      steps.push({ top: chain.at(-1), bottom: node });
      chain.push(node);
    }
    return steps;
  });
  const allSteps = chains.flat();

  const rows = [];
  for (const node of nodes) (rows[node.row] ??= []).push(node);
  arrange(rows);
  const left = Math.min(...nodes.map((node) => node.x - node.width / 2));
  for (const node of nodes)
    Object.assign(node, { x: node.x - left + MARGIN, y: node.row * ROW + BOX.height / 2 + 4 });
  return {
    stages: nodes.slice(0, count),
    links: chains.map((steps, index) => ({
      points: steps.flatMap((step) => endsOf(step, allSteps)),
      isBack: isBack[index],
    })),
    width: Math.max(...nodes.map((node) => node.x + node.width / 2)) + MARGIN,
    height: (rows.length - 1) * ROW + BOX.height + 8,
  };
}

// A depth-first search from the sources. Links that close a loop are feedback, and are drawn upwards.
function sortStages(count, links) {
  const [order, isBack, state] = [[], [], []];
  const visit = (stage) => {
    state[stage] = "open";
    links.forEach(({ from, to }, index) => {
      if (from !== stage) return;
      isBack[index] = state[to] === "open";
      if (!state[to]) visit(to);
    });
    state[stage] = "done";
    order.unshift(stage);
  };
  const stages = [...Array(count).keys()];
  const sources = stages.filter((stage) => links.every(({ to }) => to !== stage));
  for (const stage of [...sources, ...stages]) if (!state[stage]) visit(stage);
  return { order, isBack };
}

function rowsOf(order, edges) {
  const rows = order.map(() => 0);
  for (const stage of order) {
    for (const [top, bottom] of edges) {
      if (top === stage && bottom !== stage) rows[bottom] = Math.max(rows[bottom], rows[stage] + 1);
    }
  }
  // A stage that feeds no other goes further down, rather than widen the picture.
  const isOverfull = (row) => rows.filter((other) => other === row).length * (BOX.width + GAP) > USUAL_WIDTH;
  for (const stage of order.filter((stage) => edges.every(([top]) => top !== stage))) {
    while (isOverfull(rows[stage])) rows[stage]++;
  }
  return rows;
}

// Moves each node towards its neighbours, sweeping down and up, and keeps the tidiest result.
function arrange(rows) {
  const nodes = rows.flat();
  const room = Math.max(USUAL_WIDTH, ...rows.map(widthOf));
  rows.forEach((row) => pack(row, room, () => room / 2));
  let best = { cost: Infinity };
  for (let sweep = 0; sweep < SWEEPS; sweep++) {
    const sides = sweep % 4 < 2 ? [sweep % 2 ? "below" : "above"] : ["above", "below"];
    for (const row of sweep % 2 ? rows.toReversed() : rows) {
      pack(row, room, (node) => mean(sides.flatMap((side) => node[side])) ?? node.x);
    }
    const cost = rows.reduce((total, row) => total + untidiness(row), 0);
    if (cost < best.cost) best = { cost, places: nodes.map((node) => node.x) };
  }
  nodes.forEach((node, index) => (node.x = best.places[index]));
}

const widthOf = (row) => row.reduce((total, node) => total + node.width + GAP, 0);

const mean = (nodes) =>
  nodes.length ? nodes.reduce((total, node) => total + node.x, 0) / nodes.length : null;

function untidiness(row) {
  const spans = row.flatMap((node) => node.below.map((below) => [node.x, below.x]));
  const crossings = ([top, bottom]) => spans.filter((other) => other[0] > top && other[1] < bottom).length;
  return spans.reduce(
    (total, span) => total + Math.abs(span[0] - span[1]) + 2 * BOX.width * crossings(span),
    0,
  );
}

// Puts a row's nodes as near to where they want to be as they fit: those that would overlap move as a block.
function pack(row, room, wanted) {
  const wishes = new Map(row.map((node) => [node, wanted(node)]));
  row.sort((left, right) => wishes.get(left) - wishes.get(right));
  const blocks = [];
  let edge = 0;
  for (const node of row) {
    node.x = edge + node.width / 2;
    edge += node.width + GAP;
    const block = { nodes: [node], pull: wishes.get(node) - node.x };
    const shift = ({ nodes, pull }) => pull / nodes.length;
    while (blocks.length && shift(blocks.at(-1)) > shift(block)) {
      const before = blocks.pop();
      block.nodes.push(...before.nodes);
      block.pull += before.pull;
    }
    blocks.push(block);
  }
  for (const { nodes, pull } of blocks) {
    nodes.forEach((node) => (node.x += Math.min(Math.max(pull / nodes.length, 0), room - edge)));
  }
}

// Links leave and enter a box side by side, in the order of where they go.
function endsOf(step, allSteps) {
  const port = (near, far) => {
    const node = step[near];
    const steps = allSteps
      .filter((other) => other[near] === node)
      .sort((left, right) => left[far].x - right[far].x);
    const spacing = Math.min(28, (node.width - WAYPOINT) / steps.length);
    return node.x + (steps.indexOf(step) - (steps.length - 1) / 2) * spacing;
  };
  return [
    [port("top", "bottom"), step.top.y + BOX.height / 2],
    [port("bottom", "top"), step.bottom.y - BOX.height / 2],
  ];
}
