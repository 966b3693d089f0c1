// Who waits on whom: a deadlock as its cycle, and a stall as its chain.

import { byId, html, show, svg, table, tip } from "./dom.js";
import { bytes, clipped, clock, counted, duration, number } from "./format.js";

const MOST_DRAWN = 18;
const [FULL_WIDTH, LEAST_WIDTH, ROW, ARC] = [520, 300, 40, 22];
const [WIDEST_BOX, HALF_BOX_HEIGHT, LETTER] = [168, 11, 7.6];

// An event, in the form that `showWaits` takes.
export function ofEvent({ event, grown, stages }) {
  const names = event.cycle ?? event.chain ?? [];
  const writer = event.channel?.split(".")[0];
  const hops = names.map((process, index) => ({
    ...event.waits?.[index],
    process,
    isGrown: process === writer,
  }));
  const [title, text] = {
    deadlock: () => ["Deadlock", "Each waits for a token from the next, so no larger queue would help."],
    out_of_memory: () => ["Out of memory", `Each waits on the next, and no queue can grow. ${event.advice}`],
    stall: () => ["Stall", event.cause],
    gap: () => ["Gap", `${bytes(event.gap_bytes)} lost: ${event.cause}`],
    lost: () => ["Input lost", `Later output may have zeros for ${bytes(event.lost_bytes)}: ${event.cause}`],
    move: () => ["Move", `Paused for ${duration(event.paused_ms / 1000)}: ${event.cause}`],
    recovery: () => ["Recovery", `Paused for ${duration(event.paused_ms / 1000)}: ${event.cause}`],
    failure: () => ["Failure", event.cause],
    resume: () => ["Resumed", `After ${duration(event.paused_ms / 1000)}: ${event.cause}`],
    change: () => ["Change", `${event.processes}: ${JSON.stringify(event.values)}`],
    mend: () => [
      "Mend",
      ["changed", "added", "removed"]
        .filter((how) => event[how].length > 0)
        .map((how) => `${how}: ${clipped(event[how].join(", "), 400)}`)
        .join("; "),
    ],
    spill: () => ["Spill", `${event.channel} went on to disk.`],
    grow: () => [
      { deadlock: "Deadlock broken", starvation: "Starvation ended", predicted: "Deadlock forestalled" }[
        event.reason
      ],
      `${event.channel} grew from ${bytes(event.from)} to ${bytes(event.to)}.`,
    ],
  }[event.event]();
  const isCycle = "cycle" in event && event.reason !== "starvation" && !isOpen(event);
  const growths = Object.entries(grown)
    .sort(([, left], [, right]) => right[1] - left[1])
    .map(([channel, capacities]) => [channel, ...capacities.map(bytes)]);
  return { title: `${title} at ${clock(event.time)}`, text, growths, hops, isCycle, stages, sort: event.event };
}

// A job may run out of memory on a starved chain, whose last wait is not on its first process.
const isOpen = ({ event, waits }) =>
  event === "out_of_memory" && waits.length > 0 && awaited(waits.at(-1)) !== waits[0].process;
const awaited = ({ channel, full }) => channel.split("->")[full ? 1 : 0].split(".")[0];

export const ofWhy = (process, { why, stages }) => ({
  title: `${process} at ${clock(Date.now() / 1000)}`,
  text: why.end,
  hops: why.waits,
  stages,
});

export function showWaits(waits) {
  byId("waits").hidden = !waits;
  if (!waits) return;
  const { title, text, growths = [], hops = [], isCycle, sort } = waits;
  const start = isCycle ? Math.max(hops.findIndex(isFull), 0) : 0;
  const drawn = abridged([...hops.slice(start), ...hops.slice(0, start)]);
  const described = drawn.filter((hop) => hop.channel || !isCycle);
  const words = html("p", {}, text);
  show("waits-title", title);
  show(
    "waits-body",
    growths.length > 0 && table(["Largest growths of this line", "From", "To"], growths),
    isCycle ? [words, ring(drawn, hops.length, sort)] : null,
    html("ol", { class: "chain" }, described.map(sentence)),
    isCycle ? null : words,
  );
}

// Of a long list, keeps the ends and the fullest queues, and counts the rest.
function abridged(hops) {
  if (hops.length <= MOST_DRAWN) return hops;
  const weight = (index) => (hops[index].isGrown ? Infinity : (hops[index].full?.fill ?? 0));
  const fullest = [...hops.keys()].filter(weight).sort((left, right) => weight(right) - weight(left));
  const kept = new Set([
    0,
    1,
    hops.length - 1,
    ...fullest.slice(0, 2).flatMap((index) => [index, index + 1]),
  ]);
  const drawn = [];
  hops.forEach((hop, index) => {
    if (kept.has(index)) drawn.push(hop);
    else if (drawn.at(-1).skipped) drawn.at(-1).skipped.push(hop.process);
    else drawn.push({ skipped: [hop.process] });
  });
  return drawn;
}

function sentence({ process, skipped, channel, full, position, worker, waited_ms }, index, hops) {
  if (skipped) return html("li", { class: "muted" }, `${number(skipped.length)} more`);
  const wait = full
    ? ` waits for room in ${channel}, which is full with ${bytes(full.fill)}`
    : channel
      ? ` waits for token ${number(position)} of ${channel}`
      : index + 1 < hops.length && " waits on";
  const where = channel && html("span", { class: "muted" }, ` · ${duration(waited_ms / 1000)} on ${worker}`);
  return html("li", { class: full ? "writing" : null }, html("b", {}, process), wait, where);
}

// The cycle runs clockwise: down the right side, and up the left.
function ring(hops, total, sort) {
  const width = Math.min(Math.max(byId("waits-body").clientWidth, LEAST_WIDTH), FULL_WIDTH);
  const boxWidth = Math.min(WIDEST_BOX, width / 2 - 12);
  const [left, right] = [boxWidth / 2 + 6, width - boxWidth / 2 - 6];
  const rows = Math.ceil(hops.length / 2);
  const height = (rows - 1) * ROW + 2 * (ARC + HALF_BOX_HEIGHT) + 4;
  const rowY = (row) => 2 + ARC + HALF_BOX_HEIGHT + row * ROW;
  const at = (index) => (index < rows ? [right, rowY(index)] : [left, rowY(hops.length - 1 - index)]);
  const arrow = (hop, index) => {
    const [[fromX, fromY], [toX, toY]] = [at(index), at((index + 1) % hops.length)];
    const [leaving, entering] = [fromX, toX].map((x) => (x === right ? 1 : -1));
    const [start, end] = [fromY + leaving * HALF_BOX_HEIGHT, toY - entering * (HALF_BOX_HEIGHT + 7)];
    const under = `V${height - 10}q0 8 -8 8H${left + 8}q-8 0 -8 -8`;
    const over = `V10q0 -8 8 -8H${right - 8}q8 0 8 8`;
    const detour = hops.length === 1 ? under + over : fromX === toX ? "" : leaving > 0 ? under : over;
    return svg(
      "g",
      { class: isFull(hop) ? "arrow full" : "arrow" },
      svg("path", { class: "shaft", d: `M${fromX} ${start}${detour}V${end}` }),
      svg("path", { d: `M${toX - 5} ${end}h10l-5 ${entering * 7}z` }),
    );
  };
  const frame = {
    x: -boxWidth / 2,
    y: -HALF_BOX_HEIGHT,
    width: boxWidth,
    height: 2 * HALF_BOX_HEIGHT,
  };
  const letters = Math.floor(boxWidth / LETTER);
  const box = (hop, index) =>
    svg(
      "g",
      {
        class: `hop ${hop.skipped ? "skipped" : isFull(hop) ? "full" : ""}`,
        transform: `translate(${at(index)})`,
      },
      tip(hop.process ?? clipped(hop.skipped.join(", "), 600)),
      svg("rect", { ...frame, rx: 6 }),
      svg("text", { y: 4 }, hop.skipped ? `${number(hop.skipped.length)} more` : clipped(hop.process, letters)),
    );
  const captions = [counted(total, "process", "processes"), "each waits on the next"];
  if (hops.some(isFull)) captions.push("amber: on a full queue");
  const caption = (text, line) =>
    svg(
      "text",
      { class: "caption", x: width / 2, y: height / 2 + 16 * line - 8 * captions.length + 12 },
      text,
    );
  const parts = [hops.map(arrow), hops.map(box), width === FULL_WIDTH && captions.map(caption)];
  return svg("svg", { class: `cycle ${sort}`, viewBox: `0 0 ${width} ${height}` }, parts);
}

const isFull = (hop) => hop.full || hop.isGrown;
