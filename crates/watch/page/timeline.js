// The job's events: a lane for each sort across the night, and a list in which like events are one line.

import { byId, html, show, svg, tip } from "./dom.js";
import { bytes, clock, counted, duration, number, sum, time, words } from "./format.js";

const LANES = [
  ["growths", ["grow", "spill"]],
  ["stalls, gaps", ["stall", "gap", "lost"]],
  ["recoveries", ["recovery"]],
  ["moves, changes", ["move", "resume", "change", "mend"]],
  ["failures", ["deadlock", "out_of_memory", "failure"]],
];
const [LEAST_WIDTH, LEFT, LANE] = [300, 130, 20];

export function showTimeline(job, now, { selected, onSelect }) {
  const episodes = job.history.episodes.toSorted((left, right) => right.last - left.last);
  const item = (episode) =>
    html(
      "li",
      {
        class: episode.id === selected ? "selected" : null,
        role: "button",
        "data-episode": episode.id,
        onclick: () => onSelect(episode),
      },
      html("time", {}, clock(episode.last)),
      html(
        "b",
        { class: episode.sort },
        words(episode.sort),
        episode.count > 1 && ` ×${number(episode.count)}`,
      ),
      html("span", {}, episode.subject, html("span", { class: "muted" }, particulars(episode))),
    );
  show("events-note", !job.is_history_whole ? "reading…" : !episodes.length && "nothing has happened");
  show("timeline", lanes(job, now));
  // Rows are redrawn in place, so the focus has to follow its event.
  const focused = document.activeElement?.dataset.episode;
  show("episodes", episodes.map(item));
  if (focused) document.querySelector(`[data-episode="${focused}"]`)?.focus({ preventScroll: true });
}

function particulars({ sort, worst_ms, largest_bytes }) {
  if (sort === "grow")
    return ` to ${bytes(largest_bytes)}${worst_ms ? `, stalled ${duration(worst_ms / 1000)}` : ""}`;
  return ["recovery", "move"].includes(sort) ? `, paused ${duration(worst_ms / 1000)}` : "";
}

function lanes(job, now) {
  const { bins, bin_exponent, totals } = job.history;
  const fullWidth = Math.max(byId("timeline").clientWidth, LEAST_WIDTH);
  const binSeconds = 2 ** bin_exponent;
  const seconds = Object.keys(bins).map(Number);
  const start = Math.min(job.origin ?? now, ...seconds);
  const end = Math.max(job.stopped_at ?? now, start + 10, ...seconds.map((second) => second + binSeconds));
  const place = (second) => LEFT + ((fullWidth - LEFT - 3) * (second - start)) / (end - start);
  const lane = ([label, sorts], index) => {
    const floor = (index + 1) * LANE - 3;
    const total = (counts) => sum(sorts.map((sort) => counts[sort] ?? 0));
    const counts = seconds.map((second) => [second, total(bins[second])]).filter(([, count]) => count);
    const most = Math.max(...counts.map(([, count]) => count));
    const mark = ([second, count]) => {
      const height = 4 + (11 * Math.log1p(count)) / Math.log1p(most);
      const width = Math.min(Math.max(place(second + binSeconds) - place(second) - 1, 2), 8);
      const shape = { class: sorts[0], x: place(second), y: floor - height, width, height };
      return svg("rect", shape, tip(`${clock(second)}: ${counted(count, "event")}`));
    };
    return svg(
      "g",
      {},
      svg("text", { y: floor - 2 }, label),
      svg("text", { class: "count", x: LEFT - 8, y: floor - 2, "text-anchor": "end" }, number(total(totals))),
      svg("line", { x1: LEFT, x2: fullWidth, y1: floor, y2: floor }),
      counts.map(mark),
    );
  };
  const base = LANES.length * LANE + 10;
  const tick = (anchor, index) => {
    const second = start + ((end - start) * index) / 2;
    return svg("text", { x: place(second), y: base, "text-anchor": anchor }, time(second));
  };
  return svg(
    "svg",
    { viewBox: `0 0 ${fullWidth} ${base + 4}` },
    LANES.map(lane),
    ["start", "middle", "end"].map(tick),
  );
}
