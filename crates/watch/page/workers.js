// The workers: a cell for each, so that one odd one stands out among a thousand, and a table of the worst.

import { byId, html, show, table } from "./dom.js";
import { bytes, counted, number, percent, rate } from "./format.js";

const MOST_LISTED = 5;
const MAP_AREA = 90000;
const LARGEST_CELL = 28;

export const granted = (worker) => 1 - worker.room / worker.memory;

const MEASURES = {
  granted,
  resident: (worker) => Math.min(worker.resident / worker.memory, 1),
  busy: (worker) => worker.busy ?? 0,
};

export function showWorkers({ workers, leader_trouble }, jobName) {
  const measure = MEASURES[byId("measure").value];
  const spares = workers.filter((worker) => !worker.jobs.length).length;
  const cell = (worker) =>
    html("i", {
      class: [
        worker.is_leader && "leader",
        !worker.jobs.includes(jobName) && "spare",
        measure === granted && granted(worker) > 0.9 && "full",
      ]
        .filter(Boolean)
        .join(" "),
      style: { "--part": percent(measure(worker)) },
      title: `${name(worker)}\n${percent(granted(worker))} granted, ${bytes(worker.resident)} resident, ${percent(worker.busy)} busy`,
    });
  const row = (worker) => [
    name(worker),
    `${percent(granted(worker))} of ${bytes(worker.memory)}`,
    bytes(worker.resident),
    percent(worker.busy),
    rate(worker.send_rate),
  ];
  const worst = workers.toSorted((left, right) => measure(right) - measure(left)).slice(0, MOST_LISTED);
  const size = Math.max(Math.min(Math.floor(Math.sqrt(MAP_AREA / workers.length)) - 1, LARGEST_CELL), 4);
  byId("measure").hidden = !workers.length;
  byId("worker-map").style.setProperty("--cell", `${size}px`);
  show(
    "workers-title",
    leader_trouble ? "No leader answers" : counted(workers.length, "worker"),
    spares > 0 && `, ${number(spares)} idle`,
  );
  show("worker-map", workers.map(cell));
  show(
    "worker-table",
    leader_trouble && html("span", { class: "muted" }, leader_trouble),
    worst.length > 0 && table(["Highest", "Granted", "Resident", "Busy", "Sends"], worst.map(row)),
  );
}

const name = (worker) => (worker.is_leader ? `${worker.address} (leads)` : worker.address);
