// Where the time from a sample to its saved output goes.

import { byId, html, show, table } from "./dom.js";
import { duration } from "./format.js";

export function showHops(job) {
  const { stages = [], awaited, late } = job?.hops ?? {};
  byId("hops").hidden = !stages.length && !awaited;
  const written = stages
    .filter(({ written }) => written)
    .map(({ stage, written }) => [stage, ...[written.mean_seconds, written.slowest_seconds, written.longest_seconds].map(duration)]);
  const saved = stages
    .filter(({ held }) => held)
    .map(({ stage, held, stored, committed }) => [stage, ...[held, stored, committed].map((hop) => duration(hop?.mean_seconds))]);
  show(
    "hops-tables",
    awaited && html("p", { class: "muted" }, `The job waits ${awaited}`),
    late && html("p", { class: "muted" }, `Late: ${late}`),
    written.length > 0 && table(["Written after its sample", "Mean", "Slowest", "Longest"], written),
    saved.length > 0 && table(["Then output is", "Held", "Stored", "Committed"], saved),
  );
}
