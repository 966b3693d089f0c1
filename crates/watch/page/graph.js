// The pipeline, with a box for each stage and a line for all the channels between two stages.

import { byId, show, svg, tip } from "./dom.js";
import { bytes, clipped, counted, duration, number, percent, rate, sum } from "./format.js";
import { BOX, layOut } from "./layout.js";

const MOST_BACKLOGS_LABELLED = 4;

let laidOut = {};

export function showGraph(job, { selected, waits, onSelect }) {
  const shape = JSON.stringify([job.stages.length, job.links.map(({ from, to }) => [from, to])]);
  const isNew = laidOut.shape !== shape;
  if (isNew) laidOut = { shape, ...layOut(job.stages.length, job.links) };
  const { width, height, stages, links } = laidOut;
  const marked = new Set(Object.values(waits?.stages ?? {}));
  const fastest = Math.max(1, ...job.links.map((link) => link.rate ?? 0));
  const stageBox = (stage, index) =>
    box(stage, stages[index], { selected: index === selected, marked: marked.has(index) }, () =>
      onSelect(index),
    );
  show(
    "graph",
    svg(
      "svg",
      {
        class: waits?.sort ?? "stall",
        viewBox: `0 0 ${width} ${height}`,
        style: { "--width": `${width}px` },
      },
      job.links.map((link, index) => line(job, link, links[index], fastest)),
      job.stages.map(stageBox),
      backlogs(job.links).map((link) => backlogLabel(link, links[job.links.indexOf(link)])),
    ),
  );
  if (isNew) scrollToSource(job.stages);
}

// A pipeline that is wider than the screen opens at its largest stage of sources.
function scrollToSource(stages) {
  const sizes = stages.map((stage) => (stage.is_source ? stage.processes : 0));
  const graph = byId("graph");
  const source = graph.querySelectorAll(".stage")[sizes.indexOf(Math.max(...sizes))];
  const middle = ({ left, right }) => (left + right) / 2;
  graph.scrollLeft += middle(source.getBoundingClientRect()) - middle(graph.getBoundingClientRect());
}

export const fill = ({ usage }) =>
  usage?.capacity_bytes ? Math.min(usage.queued_bytes / usage.capacity_bytes, 1) : 0;

// How many of a stage's processes are doing what.
export function activities({ usage, processes, stuck }) {
  if (!usage) return { stuck };
  const { reading, writing, saving, ended } = usage;
  const active = processes - sum([reading, writing, saving, ended]);
  return { active, writing, saving, stuck, reading, ended: ended - stuck };
}

function box(stage, { x, y }, { selected, marked }, onclick) {
  const { width, height } = BOX;
  const count = stage.processes > 1 ? `×${number(stage.processes)}` : "";
  const isSink = stage.saved_bytes != null;
  const classes = ["stage", isSink && "sink", selected && "selected", marked && "marked"].filter(Boolean);
  let filled = 8;
  const bar = Object.entries(activities(stage)).map(([activity, processes]) => {
    const length = ((width - 16) * Math.max(processes, 0)) / stage.processes;
    return svg("rect", {
      class: activity,
      x: (filled += length) - length,
      y: height - 7,
      width: length,
      height: 3,
    });
  });
  const flow = stage.rate == null ? clipped(stage.kind, 22) : rate(stage.rate);
  return svg(
    "g",
    {
      class: classes.join(" "),
      transform: `translate(${x - width / 2} ${y - height / 2})`,
      role: "button",
      onclick,
    },
    tip(stage.name, `${counted(stage.processes, "process", "processes")} of kind ${stage.kind}`),
    svg("rect", { class: "frame", width, height, rx: 6 }),
    svg("text", { class: "name", x: 8, y: 16 }, clipped(stage.name, 22 - count.length)),
    svg("text", { class: "note", x: width - 8, y: 16, "text-anchor": "end" }, count),
    svg("text", { class: "note", x: 8, y: 30 }, isSink ? `${bytes(stage.saved_bytes)} saved` : flow),
    svg("text", { class: "note", x: width - 8, y: 30, "text-anchor": "end" }, remark(stage)),
    bar,
  );
}

function remark({ usage, cores }) {
  if (cores != null && usage?.lag_nanoseconds >= 1e9) return `${duration(usage.lag_nanoseconds / 1e9)} late`;
  return cores >= 0.05 ? `${cores.toFixed(1)} cores` : "";
}

function line(job, link, { points, isBack }, fastest) {
  const [from, to] = [job.stages[link.from], job.stages[link.to]];
  const classes = ["link", isBack && "feedback", fill(link) > 0.8 && "full"].filter(Boolean);
  const [x, y] = points.length ? points.at(isBack ? 0 : -1) : [];
  return svg(
    "g",
    { class: classes.join(" ") },
    tip(
      `${from.name} → ${to.name}`,
      `${counted(link.channels, "channel")}, ${rate(link.rate)}`,
      link.usage && `${bytes(link.usage.queued_bytes)} queued of ${bytes(link.usage.capacity_bytes)}`,
    ),
    svg("path", {
      d: points.length ? curve(points) : loop(laidOut.stages[link.from]),
      "stroke-width": (1.2 + 3.3 * Math.sqrt((link.rate ?? 0) / fastest)).toFixed(1),
    }),
    points.length > 0 &&
      svg("path", { class: "head", d: `M${x} ${y + (isBack ? -1 : 1)}l-5 ${isBack ? 7 : -7}h10z` }),
  );
}

function curve([first, ...rest]) {
  let [x, y] = first;
  const pieces = rest.map(([nextX, nextY]) => {
    const piece = `C${x} ${(y + nextY) / 2} ${nextX} ${(y + nextY) / 2 - 4} ${nextX} ${nextY - 4}v4`;
    [x, y] = [nextX, nextY];
    return piece;
  });
  return `M${first.join(" ")}${pieces.join("")}`;
}

const loop = ({ x, y }) => `M${x + BOX.width / 2} ${y + 10}c18 0 18 -20 0 -20`;

// The links that hold a good part of all that is queued.
function backlogs(links) {
  const queued = (link) => link.usage?.queued_bytes ?? 0;
  const total = sum(links.map(queued));
  const large = links.filter((link) => link.from !== link.to && queued(link) > total / 20);
  return large.sort((left, right) => queued(right) - queued(left)).slice(0, MOST_BACKLOGS_LABELLED);
}

function backlogLabel(link, { points }) {
  const gap = 2 * Math.floor((points.length - 1) / 4);
  const [x, y] = [0, 1].map((axis) => (points[gap][axis] + points[gap + 1][axis]) / 2);
  const text = `${bytes(link.usage.queued_bytes)} · ${percent(fill(link))}`;
  const width = 6.2 * text.length + 6;
  return svg(
    "g",
    { class: fill(link) > 0.8 ? "backlog full" : "backlog", transform: `translate(${x} ${y - 2})` },
    tip("Queued here, and how full the queues are"),
    svg("rect", { x: -width / 2, y: -8, width, height: 15, rx: 7.5 }),
    svg("text", { y: 3.5, "text-anchor": "middle" }, text),
  );
}
