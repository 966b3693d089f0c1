// The list of jobs, and its search.

import { byId, html, show } from "./dom.js";
import { words } from "./format.js";

let order = [];

export function showJobs(jobs, current, onSelect) {
  const states = new Map(jobs.map(({ name, state }) => [name, state]));
  // While the list is open, each job keeps its place under the pointer or the focus.
  order = [...new Set([...(byId("jobs").open ? order : []), ...states.keys()])];
  const terms = byId("job-search").value.toLowerCase().split(/\s+/);
  const isFound = (name) => terms.every((term) => name.toLowerCase().includes(term));
  const item = (name) =>
    html(
      "li",
      { class: name === current ? "selected" : null, role: "button", onclick: () => onSelect(name) },
      name,
      html("span", { class: "muted" }, ` ${words(states.get(name) ?? "removed")}`),
    );
  byId("jobs").hidden = !jobs.length;
  show("job-name", current ?? "Jobs");
  show("job-list", order.filter(isFound).map(item));
}
