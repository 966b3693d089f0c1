// The live sources that have gaps.

import { byId, show, table } from "./dom.js";
import { bytes, clock, number, share } from "./format.js";

export function showLosses(job) {
  byId("losses").hidden = !job?.losses.length;
  if (!job?.losses.length) return;
  const { fed, losses } = job;
  const row = ({ source, antenna, gap_bytes, part, recent_part, spells, since }) => [
    antenna ?? source,
    recent_part >= 1 ? "silent" : share(recent_part),
    bytes(gap_bytes),
    share(part),
    spells.map((spell) => [...new Set(spell.map((time) => clock(time)))].join("–")).join(", "),
    clock(since),
  ];
  show(
    "losses-title",
    `${share(fed.gap_bytes / fed.durable)} of the input is lost, at ${number(losses.length)} of its sources`,
  );
  show("losses-table", table(["Source", "Now", "Lost", "Share", "Latest losses", "Since"], losses.map(row)));
}
