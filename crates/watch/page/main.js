// Polls the server, keeps what the viewer has chosen, and redraws.

import { NeedsToken, Refused, ask, hasToken, keepToken } from "./api.js";
import { byId, html, show } from "./dom.js";
import { namePoint, showFigures } from "./figures.js";
import { clock, counted, duration, moment, sum, words } from "./format.js";
import { showGraph } from "./graph.js";
import { showHops } from "./hops.js";
import { showJobs } from "./jobs.js";
import { showLosses } from "./losses.js";
import { showHeaviest, showStage } from "./stage.js";
import { showTiles } from "./tiles.js";
import { showTimeline } from "./timeline.js";
import { ofEvent, ofWhy, showWaits } from "./waits.js";
import { showWorkers } from "./workers.js";

const POLL_MS = 2000;
const STALE_MS = 5000;
const FIGURES_MS = 5000;
const LEVELS = {
  healthy: "good",
  finished: "note",
  waiting: "warning",
  catching_up: "warning",
  bad_data: "warning",
  unchecked: "warning",
};
const FAILURES = ["deadlocked", "out_of_memory", "failed"];

let view = null;
let timer = null;
let figuresTimer = null;
// When the page was opened, by the server's clock, and the job that it stays on unless the address names one.
let openedAt = null;
let firstJob = null;
// What is open on the page: a `stage`, and the `waits` of an `episode` or of a process.
let chosen = {};
// By panel, the control that opened it, which gets the focus back.
const openers = {};
const CLOSED = { waits: { episode: null, waits: null }, stage: { stage: null } };

const wantedJob = () => new URLSearchParams(location.search).get("job") ?? firstJob;

async function poll() {
  clearTimeout(timer);
  const job = wantedJob();
  const fading = setTimeout(() => document.body.classList.add("stale"), STALE_MS);
  try {
    const answer = await ask("view", job ? { job } : {}).finally(() => clearTimeout(fading));
    if (job !== wantedJob()) return;
    const isOtherJob = answer.job?.network !== view?.job?.network;
    const hasChanged = isOtherJob || answer.job?.state !== view?.job?.state;
    view = answer;
    if (isOtherJob) {
      chosen = {};
      showFigures(null);
    }
    if (hasChanged) pollFigures();
    openedAt ??= view.cluster.time;
    firstJob = view.cluster.jobs.some(({ name }) => name === firstJob) ? firstJob : view.job?.name;
    // The page goes on to the next night, unless this one has something to be looked into.
    const next = view.cluster.jobs.find(({ stopped_at }) => stopped_at == null);
    if (next && view.job?.state === "finished") firstJob = next.name;
    showLogin(false);
    document.body.classList.remove("stale");
    showAlerts();
    draw();
    openDeadlock();
  } catch (error) {
    if (error instanceof NeedsToken) return showLogin(true);
    showSilence(error);
  }
  clearTimeout(timer);
  timer = setTimeout(poll, POLL_MS);
}

// Figures may be slow to read, so the rest of the page doesn't wait for them.
async function pollFigures() {
  const wanted = () => JSON.stringify([view.job?.name, byId("choice").value]);
  const asked = wanted();
  // A server that doesn't answer leaves the last figures in place.
  const failed = (error) =>
    error instanceof Refused ? { figures: [], choices: [], troubles: [error.message] } : undefined;
  if (!document.hidden || view.job?.stopped_at != null) {
    const query = { job: view.job?.name, choice: byId("choice").value };
    const sight = view.job?.has_views && (await ask("figures", query).catch(failed));
    if (asked !== wanted()) return;
    if (sight !== undefined) showFigures(sight);
  }
  clearTimeout(figuresTimer);
  figuresTimer = setTimeout(pollFigures, FIGURES_MS);
}

// The server of `kahn run` ends with its job, whose last state stays true.
function showSilence(error) {
  const age = view ? ` What you see is from ${clock(view.cluster.time)}.` : "";
  if (view?.job?.stopped_at != null && view.cluster.jobs.every((job) => job.stopped_at != null)) {
    return showAlerts(alert("note", `The server has ended; \`kahn watch\` starts one.${age}`));
  }
  document.body.classList.add("stale");
  document.title = "no answer · kahn";
  show("alerts", alert("bad", `The server doesn't answer (${error.message}).${age}`));
}

function showLogin(isNeeded) {
  byId("login").hidden = !isNeeded;
  document.querySelector("main").hidden = isNeeded;
  if (isNeeded) show("alerts", hasToken() && alert("bad", "That is not the token."));
}

const alert = (level, text) => html("p", { class: level }, text);
const level = (job) => LEVELS[job.verdict.health] ?? "bad";

function showAlerts(last) {
  const { cluster, job, trouble } = view;
  const isLive = job && job.stopped_at == null;
  const hasJustFailed = ({ name, state, stopped_at }) =>
    name !== job?.name && FAILURES.includes(state) && stopped_at > openedAt;
  const [next] = job && !isLive ? cluster.jobs.filter(({ stopped_at }) => stopped_at == null) : [];
  show(
    "alerts",
    cluster.store_trouble && alert("bad", `The store cannot be read: ${cluster.store_trouble}`),
    isLive && cluster.leader_trouble && cluster.leader_trouble !== job.cause
      ? alert("bad", `There are no counters: ${cluster.leader_trouble}`)
      : null,
    trouble && alert("bad", trouble),
    cluster.disk_trouble && alert("warning", job?.disk_trouble ?? cluster.disk_trouble),
    isLive && job.unfit_workers && alert("warning", job.unfit_workers),
    !cluster.jobs.length && alert("note", "There is no job yet. `kahn submit` adds one."),
    job?.verdict.reasons.length > 0 &&
      alert(level(job), `${words(job.verdict.health)}: ${job.verdict.reasons.join("; ")}`),
    cluster.jobs
      .filter(hasJustFailed)
      .map(({ name, state }) => alert("bad", `Another job has stopped: ${name} (${words(state)})`)),
    next && alert("warning", `This job is over, but another is not: ${next.name} (${words(next.state)})`),
    last,
  );
}

function draw() {
  const { cluster, job } = view;
  showHeader(cluster, job);
  showTiles(cluster, job);
  showLosses(job);
  showWorkers(cluster, job?.name);
  showStage(job, chosen.stage);
  showHeaviest(job);
  showHops(job);
  showWaits(chosen.waits);
  byId("pipeline").hidden = byId("events").hidden = !job;
  if (!job) return;
  showGraph(job, { selected: chosen.stage, waits: chosen.waits, onSelect: openStage });
  showTimeline(job, cluster.time, { selected: chosen.episode, onSelect: enterEpisode });
}

function showHeader(cluster, job) {
  showJobs(cluster.jobs, job?.name, openJob);
  show("verdict", job && html("b", { class: `pill ${level(job)}` }, words(job.verdict.health)));
  show("state", job && job.state !== job.verdict.health && words(job.state));
  const facts = job && [
    counted(sum(job.stages.map((stage) => stage.processes)), "process", "processes"),
    counted(sum(job.links.map((link) => link.channels)), "channel"),
    job.origin && `started ${moment(job.origin)}`,
    job.origin &&
      `${job.stopped_at ? "ran" : "up"} ${duration((job.stopped_at ?? cluster.time) - job.origin)}`,
  ];
  show("facts", facts?.filter(Boolean).join(" · "));
  show("updated", `as of ${moment(cluster.time)}`);
  document.title = job ? `${words(job.verdict.health)} · ${job.name} · kahn` : "kahn";
}

function choose(choice) {
  Object.assign(chosen, choice);
  draw();
}

function openJob(job) {
  history.pushState(null, "", `?${new URLSearchParams({ job })}`);
  byId("jobs").open = false;
  byId("job-name").focus();
  poll();
}

function openStage(stage) {
  byId("process").value = view.job.stages[stage].example;
  choose({ stage });
  enter("stage");
}

function enter(panel) {
  openers[panel] = document.activeElement;
  byId(panel).focus({ preventScroll: true });
  byId(panel).scrollIntoView({ block: "nearest" });
}

function close(panel) {
  choose(CLOSED[panel]);
  openers[panel]?.focus();
  delete openers[panel];
}

// The list of jobs first, then the panel that has the focus, and then any.
function closeNearest() {
  if (byId("jobs").open) {
    byId("jobs").open = false;
    return byId("job-name").focus();
  }
  const open = Object.keys(CLOSED).filter((panel) => !byId(panel).hidden);
  if (open.length) close(open.find((panel) => byId(panel).contains(document.activeElement)) ?? open[0]);
}

async function openWaits(episode, request) {
  const waits = await request.catch((error) => ({ title: "No answer", text: error.message }));
  choose({ episode, waits });
}

async function openEpisode({ id }) {
  await openWaits(id, ask("episode", { job: view.job.name, id }).then(ofEvent));
  byId("waits").scrollIntoView({ block: "nearest" });
}

async function enterEpisode(episode) {
  await openEpisode(episode);
  enter("waits");
}

// A cycle that has stopped the job, or a part of it, is shown unasked, once, and for as long as it holds.
function openDeadlock() {
  const isFatal = ({ sort }) => sort === "deadlock" || (sort === "out_of_memory" && sort === view.job.state);
  const episode = view.job?.history.episodes.findLast(isFatal);
  if (episode?.id === chosen.shownUnasked) return;
  if (chosen.episode != null && chosen.episode === chosen.shownUnasked) choose({ episode: null, waits: null });
  chosen.shownUnasked = episode?.id;
  if (episode) openEpisode(episode);
}

function onSubmit(id, act) {
  byId(id).onsubmit = (event) => {
    event.preventDefault();
    act();
  };
}

onSubmit("login", () => {
  keepToken(byId("token").value);
  poll();
});
onSubmit("why", () => {
  const process = byId("process").value.trim();
  openWaits(
    null,
    ask("why", { job: view.job.name, process }).then((answer) => ofWhy(process, answer)),
  );
});
byId("job-search").oninput = draw;
byId("measure").onchange = draw;
byId("choice").onchange = pollFigures;
byId("stage-close").onclick = () => close("stage");
byId("waits-close").onclick = () => close("waits");
byId("figures").onclick = namePoint;
document.onkeydown = ({ key }) => {
  if (key === "Escape") closeNearest();
};
window.onpopstate = poll;
poll();
