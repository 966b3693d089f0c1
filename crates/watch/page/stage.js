// Stages as tables: the one that was clicked, and the heaviest.

import { byId, html, show, table } from "./dom.js";
import { bytes, counted, duration, number, percent, rate, sum } from "./format.js";
import { activities, fill } from "./graph.js";

const ACTIVITIES = {
  active: "active",
  reading: "waiting for input",
  writing: "waiting for room",
  saving: "waiting for the store",
  stuck: "deadlocked",
  ended: "ended",
};

const MOST_LISTED = 5;

export function showHeaviest(job) {
  const top = (items, weight) =>
    (items ?? [])
      .filter((item) => weight(item) > 0)
      .sort((left, right) => weight(right) - weight(left))
      .slice(0, MOST_LISTED);
  const links = top(job?.links, (link) => link.usage?.queued_bytes).map((link) => [
    `${job.stages[link.from].name} → ${job.stages[link.to].name}`,
    ...queueCells(link),
  ]);
  const cores = sum(job?.stages.map((stage) => stage.cores ?? 0) ?? []);
  const stages = top(job?.stages, (stage) => (stage.cores >= 0.005 ? stage.cores : 0)).map((stage) => [
    stage.name,
    stage.cores.toFixed(2),
    percent(stage.cores / cores),
  ]);
  byId("heaviest").hidden = !links.length && !stages.length;
  show(
    "heaviest-tables",
    links.length > 0 && table(["Longest queues", "Queued", "Fill", "Blocked"], links),
    stages.length > 0 && table(["Busiest stages", "Cores", "Share"], stages),
  );
}

const queueCells = (link) =>
  link.usage
    ? [bytes(link.usage.queued_bytes), percent(fill(link)), number(link.usage.full)]
    : ["–", "–", "–"];

export function showStage(job, index) {
  const stage = job?.stages[index];
  byId("stage").hidden = !stage;
  if (!stage) return;
  byId("why").hidden = job.state !== "running";
  const doing = Object.entries(activities(stage)).filter(([, count]) => count > 0);
  const facts = [
    `${counted(stage.processes, "process", "processes")} of kind ${stage.kind}`,
    ...doing.map(([activity, count]) => `${number(count)} ${ACTIVITIES[activity]}`),
    stage.usage?.lag_nanoseconds != null && `${duration(stage.usage.lag_nanoseconds / 1e9)} behind the clock`,
  ];
  const row = (link) => [
    link.to === index ? `from ${job.stages[link.from].name}` : `to ${job.stages[link.to].name}`,
    number(link.channels),
    rate(link.rate),
    ...queueCells(link),
  ];
  const inputs = job.links.filter(({ to }) => to === index);
  const outputs = job.links.filter(({ from, to }) => from === index && to !== index);
  show("stage-name", stage.name);
  show(
    "stage-facts",
    html("p", { class: "muted" }, facts.filter(Boolean).join(" · ")),
    table(["Queues", "Count", "Rate", "Queued", "Fill", "Blocked"], [...inputs, ...outputs].map(row)),
  );
}
