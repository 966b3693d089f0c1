// Who waits on whom: a deadlock as its cycle, and a stall as its chain.

import { byId, html, show, svg, tip } from "./dom.js";
import { bytes, clipped, clock, counted, duration, number } from "./format.js";

const MOST_DRAWN = 10;
const [WIDTH, HALF_BOX_WIDTH, HALF_BOX_HEIGHT] = [520, 68, 13];

// An event, in the form that `showWaits` takes.
export function ofEvent({ event, stages }) {
  const names = event.cycle ?? event.chain ?? [];
  const grown = event.channel?.split(".")[0];
  const hops = names.map((process, index) => ({ ...event.waits?.[index], process, isGrown: process === grown }));
  const [title, text] = {
    deadlock: () => ["Deadlock", "Each waits for a token from the next, so no larger queue would help."],
    out_of_memory: () => ["Out of memory", `Each waits on the next, and no queue can grow. ${event.advice}`],
    stall: () => ["Stall", event.cause],
    recovery: () => ["Recovery", `Paused for ${duration(event.paused_ms / 1000)}: ${event.cause}`],
    grow: () => [
      { deadlock: "Deadlock broken", starvation: "Starvation ended", predicted: "Deadlock forestalled" }[event.reason],
      `${event.channel} grew from ${bytes(event.from)} to ${bytes(event.to)}.`,
    ],
  }[event.event]();
  const isCycle = "cycle" in event && event.reason !== "starvation" && !isOpen(event.waits);
  return { title: `${title} at ${clock(event.time)}`, text, hops, isCycle, stages, sort: event.event };
}

// A job may run out of memory on a starved chain, whose last wait is not on its first process.
const isOpen = (waits) => waits?.length > 0 && awaited(waits.at(-1)) !== waits[0].process;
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
  const { title, text, hops = [], isCycle, sort } = waits;
  const drawn = abridged(hops);
  const described = drawn.filter((hop) => hop.channel || !isCycle);
  const words = html("p", {}, text);
  show("waits-title", title);
  show(
    "waits-body",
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
  const kept = new Set([0, 1, hops.length - 1, ...fullest.slice(0, 2).flatMap((index) => [index, index + 1])]);
  const drawn = [];
  hops.forEach((hop, index) => {
    if (kept.has(index)) drawn.push(hop);
    else if (drawn.at(-1).skipped) drawn.at(-1).skipped.push(hop.process);
    else drawn.push({ skipped: [hop.process] });
  });
  return drawn;
}

function sentence({ process, skipped, channel, full, position, worker, waited_ms }) {
  if (skipped) return html("li", { class: "muted" }, `${number(skipped.length)} more`);
  const wait = full
    ? ` waits for room in ${channel}, which holds ${bytes(full.fill)} of ${bytes(full.capacity)}`
    : channel && ` waits for token ${number(position)} of ${channel}`;
  const where = channel && html("span", { class: "muted" }, ` · ${duration(waited_ms / 1000)} on ${worker}`);
  return html("li", { class: full ? "writing" : null }, html("b", {}, process), wait, where);
}

function ring(hops, total, sort) {
  const [radiusX, radiusY] = [175, Math.max(52, 14 * hops.length)];
  const height = 2 * (radiusY + HALF_BOX_HEIGHT + 6);
  const at = (turn) => {
    const angle = (2 * Math.PI * turn) / hops.length;
    return [WIDTH / 2 + radiusX * Math.sin(angle), height / 2 - radiusY * Math.cos(angle)];
  };
  const isUnder = ([x, y], turn) =>
    Math.abs(x - at(turn)[0]) < HALF_BOX_WIDTH + 3 && Math.abs(y - at(turn)[1]) < HALF_BOX_HEIGHT + 3;
  const arrow = (hop, index) => {
    const steps = Array.from({ length: 200 }, (_, step) => at(index + step / 200));
    const points = steps.filter((point) => !isUnder(point, index) && !isUnder(point, index + 1));
    if (points.length < 2) return null;
    const [[lastX, lastY], [x, y]] = points.slice(-2);
    const degrees = (Math.atan2(y - lastY, x - lastX) * 180) / Math.PI;
    return svg(
      "g",
      { class: hop.full || hop.isGrown ? "arrow full" : "arrow" },
      svg("polyline", { points: points.join(" ") }),
      svg("path", { d: "M2 0l-9 -5v10z", transform: `translate(${x} ${y}) rotate(${degrees})` }),
    );
  };
  const box = ({ process, skipped }, index) =>
    svg(
      "g",
      { class: skipped ? "hop skipped" : "hop", transform: `translate(${at(index).join(" ")})` },
      tip(process ?? clipped(skipped.join(", "), 600)),
      svg("rect", { x: -HALF_BOX_WIDTH, y: -HALF_BOX_HEIGHT, width: 2 * HALF_BOX_WIDTH, height: 2 * HALF_BOX_HEIGHT, rx: 6 }),
      svg("text", { y: 4 }, skipped ? `${number(skipped.length)} more` : clipped(process, 19)),
    );
  const caption = (text, line) => svg("text", { class: "caption", x: WIDTH / 2, y: height / 2 - 4 + 16 * line }, text);
  const hasFull = hops.some((hop) => hop.full || hop.isGrown);
  const captions = [counted(total, "process", "processes"), hasFull ? "amber: a full queue" : "each waits on the next"];
  return svg("svg", { class: `cycle ${sort}`, viewBox: `0 0 ${WIDTH} ${height}` }, hops.map(arrow), hops.map(box), captions.map(caption));
}
