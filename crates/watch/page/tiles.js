// The row of figures that says whether the night is going well.

import { html, show, svg } from "./dom.js";
import { bytes, counted, duration, percent, rate, sum } from "./format.js";
import { granted } from "./workers.js";

const SHORTEST_TREND_SECONDS = 10;
const MOST_NAMED = 3;

export function showTiles(cluster, job) {
  const trend = job?.trend ?? [];
  const isRunning = job?.stages.some((stage) => stage.cores != null);
  const hasEnded = (stage) => isRunning && stage.usage?.ended === stage.processes;
  const sources = job?.stages.filter((stage) => stage.is_source && !hasEnded(stage)) ?? [];
  const queues = job?.links.flatMap((link) => link.usage ?? []) ?? [];
  const input = isRunning ? trend.at(-1)?.source_rate : null;
  const isSilent = (input === 0 || job?.is_unheard) && job.fed?.ended === false;
  // Samples that too few holders confirm reach the disks, but not the job.
  const isHeld = isSilent && !job.is_unheard && cluster.disks?.down > 0 && cluster.disks.seconds_left != null;
  show(
    "tiles",
    tile("Input", {
      value: isHeld ? "disks only" : isSilent ? "no input" : rate(input),
      level: levelOf(isSilent && job.fed.durable > 0, false),
      note:
        sources.length > 0 &&
        `from ${counted(sum(sources.map((stage) => stage.processes)), "source")}${band(job.band)}`,
      spark: spark(trend, "source_rate"),
    }),
    tile("Lag", { ...lag(job, isRunning), spark: spark(trend, "behind_seconds", 1) }),
    job?.weight && tile("Has weight", weight(job.weight)),
    tile("Disk left", disk(cluster.disks)),
    tile("Queued", {
      value: bytes(queues.length ? sum(queues.map((usage) => usage.queued_bytes)) : null),
      note:
        queues.length > 0 &&
        `in queues of ${bytes(sum(queues.map((usage) => usage.capacity_bytes)))}${slack(job.slack_bytes)}`,
      spark: spark(trend, "queued_bytes"),
    }),
    tile("Fullest worker", memory(cluster.workers)),
    tile("Saved", {
      value: bytes(job?.saved_bytes),
      note: job?.save_rate == null ? "" : rate(job.save_rate),
    }),
  );
}

const tile = (label, { value, note, level, spark }) =>
  html(
    "div",
    { class: `card tile ${level ?? ""}`, "aria-label": label },
    html("h2", {}, label),
    html("strong", {}, value),
    spark,
    html("span", { class: "muted" }, note),
  );

const band = (band) =>
  band ? `: ${band.sample_rate / 1e6} MS/s at ${band.centre_frequency / 1e6} MHz, ${band.sideband} sideband` : "";

const slack = (slackBytes) => (slackBytes ? `, ${bytes(slackBytes)} of it slack` : "");

const levelOf = (isBad, isWorrying) => (isBad ? "bad" : isWorrying ? "warning" : null);

function lag(job, isRunning) {
  const { behind_seconds: seconds, unread_bytes } = job ?? {};
  if (seconds != null) {
    const unread = unread_bytes == null ? "" : `; ${bytes(unread_bytes)} unread`;
    const level = levelOf(seconds > 60, seconds > 10);
    return { value: duration(seconds), level, note: `from sample to saved${unread}` };
  }
  if (unread_bytes != null) return { value: bytes(unread_bytes), note: "of live input unread" };
  return { value: "–", note: isRunning ? "no paced source" : "" };
}

function weight({ share, without }) {
  const more = without.length > MOST_NAMED ? ` and ${without.length - MOST_NAMED} more` : "";
  return {
    value: `${(100 * share).toFixed(1)}%`,
    note: without.length ? `without: ${without.slice(0, MOST_NAMED).join(", ")}${more}` : "of the latest data",
    level: levelOf(share < 0.5, without.length > 0),
  };
}

function disk(disks) {
  if (!disks) return { value: "–", note: "no antennas are mapped" };
  const { up, down, free_bytes, seconds_left } = disks;
  const left = seconds_left ?? Infinity;
  return {
    value: seconds_left == null ? bytes(free_bytes) : duration(seconds_left),
    note: `${seconds_left == null ? "" : `${bytes(free_bytes)} `}free, ${up} of ${up + down} up`,
    level: levelOf(left < 60 || up === 0, left < 300 || down > 0),
  };
}

function memory(workers) {
  if (!workers.length) return { value: "–", note: "" };
  const fullest = workers.reduce((most, worker) => (granted(worker) > granted(most) ? worker : most));
  const part = granted(fullest);
  return {
    value: percent(part),
    note: `${bytes(fullest.room)} left to grow into`,
    level: levelOf(part > 0.97, part > 0.9),
  };
}

function spark(trend, field, least = 0) {
  const moments = trend.filter((moment) => moment[field] != null);
  const highest = Math.max(least, ...moments.map((moment) => moment[field]));
  if (moments.length < 2 || !highest) return null;
  const end = moments.at(-1).time;
  const span = Math.max(end - moments[0].time, SHORTEST_TREND_SECONDS);
  const points = moments.map(
    (moment) => `${100 - (100 * (end - moment.time)) / span},${29 - (27 * moment[field]) / highest}`,
  );
  return svg(
    "svg",
    { viewBox: "0 0 100 30", preserveAspectRatio: "none" },
    svg("polyline", { points: points.join(" ") }),
  );
}
