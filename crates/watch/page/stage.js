// The stage that was clicked: what its processes are doing, and its queues.

import { byId, html, show, table } from "./dom.js";
import { bytes, counted, duration, number, percent, rate } from "./format.js";
import { activities, fill } from "./graph.js";

const ACTIVITIES = {
  active: "active",
  reading: "waiting for input",
  writing: "waiting for room",
  saving: "waiting for the store",
  stuck: "deadlocked",
  ended: "ended",
};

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
    bytes(link.usage?.queued_bytes),
    link.usage ? percent(fill(link)) : "–",
    link.usage ? number(link.usage.full) : "–",
  ];
  const inputs = job.links.filter(({ to }) => to === index);
  const outputs = job.links.filter(({ from, to }) => from === index && to !== index);
  show("stage-name", stage.name);
  show(
    "stage-facts",
    html("p", { class: "muted" }, facts.filter(Boolean).join(" · ")),
    table(["Queues", "Count", "Rate", "Queued", "Fill", "Blocking"], [...inputs, ...outputs].map(row)),
  );
}
