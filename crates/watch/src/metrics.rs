//! Prometheus metrics. There are series for stages and for workers, but none for a stage on a worker,
//! nor for a process unless it is a live source with gaps, or an input without weight.

use std::collections::BTreeMap;
use std::fmt;

use kahn_protocol::ledger::JobState;
use kahn_protocol::usage::StageId;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use serde::Serialize;

use crate::episodes::Sort;
use crate::job::{JobView, LinkView, StageView};
use crate::observer::{Cluster, Snapshot};
use crate::sums::Sums;
use crate::{Health, Hops};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Prometheus keeps `job` for the name of the scrape.
const JOB: &str = "kahn_job";

const STATES: [JobState; 8] = {
    use JobState::*;
    [Waiting, Running, Paused, Finished, Deadlocked, OutOfMemory, Failed, Cancelled]
};

pub fn encode(snapshot: &Snapshot, sums: &mut Sums) -> String {
    let mut metrics = Metrics::default();
    sums.forget_old(snapshot.cluster.time);
    metrics.add_cluster(&snapshot.cluster);
    metrics.add_workers(&snapshot.cluster, sums);
    metrics.add_verdicts(snapshot);
    snapshot.jobs.iter().for_each(|job| metrics.add_job(job, sums));
    let (mut registry, mut output) = (Registry::default(), String::new());
    registry.register_collector(Box::new(metrics));
    text::encode(&mut output, &registry).expect("a string has room");
    output
}

type Labels = Vec<(&'static str, String)>;

/// A metric's name, which ends in `_total` if it is a counter, and its help.
type Name = (&'static str, &'static str);

#[derive(Debug, Default)]
struct Metrics(BTreeMap<Name, Vec<(Labels, f64)>>);

/// Adds a series for each row, with the same labels.
macro_rules! series {
    ($metrics:expr, $labels:expr, { $($name:literal, $help:literal: $value:expr;)* }) => {
        $($metrics.add(($name, $help), &$labels, $value as f64);)*
    };
}

/// The same for counters that are sums over so many parts, which may come and go.
macro_rules! sums {
    ($metrics:expr, $sums:expr, $parts:expr, $labels:expr, { $($name:literal, $help:literal: $value:expr;)* }) => {
        series!($metrics, $labels, { $($name, $help: $sums.total($name, &$labels, $parts, $value as f64);)* });
    };
}

impl Metrics {
    fn add(&mut self, name: Name, labels: &[(&'static str, &str)], value: f64) {
        let labels = labels.iter().map(|&(key, value)| (key, value.into())).collect();
        self.0.entry(name).or_default().push((labels, value));
    }

    fn add_cluster(&mut self, cluster: &Cluster) {
        series!(self, [], {
            "kahn_store_up", "Whether the log can be read": u8::from(cluster.store_trouble.is_none());
            "kahn_leader_up", "Whether a leader answers": u8::from(cluster.leader_trouble.is_none());
            "kahn_workers", "Live workers": cluster.workers.len();
        });
        for job in &cluster.jobs {
            series!(self, [(JOB, &*job.name)], {
                "kahn_job_saved_bytes_total", "Bytes that its sinks have saved": job.saved_bytes;
            });
            for state in STATES {
                series!(self, [(JOB, &*job.name), ("state", &spelling(state))], {
                    "kahn_job_state", "1 for the state that the job is in": u8::from(job.state == state);
                });
            }
        }
        let Some(disks) = &cluster.disks else { return };
        series!(self, [], {
            "kahn_disks_up", "Workers in the map of antennas that answer": disks.up;
            "kahn_disks_down", "Those that do not": disks.down;
            "kahn_disk_kept_bytes", "What jobs keep on their disks, counting every copy": disks.kept_bytes;
            "kahn_disk_free_bytes", "What more they can keep": disks.free_bytes;
        });
        if let Some(seconds) = disks.seconds_left {
            series!(self, [], {
                "kahn_disk_left_seconds", "How long the fullest lasts if the pipeline stands still": seconds;
            });
        }
    }

    fn add_verdicts(&mut self, snapshot: &Snapshot) {
        for job in &snapshot.cluster.jobs {
            let verdict = match snapshot.jobs.iter().find(|view| view.name == job.name) {
                Some(view) => view.verdict.health,
                None if job.state.has_stopped() => job.state.into(),
                None => Health::Unchecked,
            };
            for health in Health::ALL {
                series!(self, [(JOB, &*job.name), ("verdict", &spelling(health))], {
                    "kahn_job_verdict", "1 for how the job is doing": u8::from(verdict == health);
                });
            }
        }
    }

    fn add_workers(&mut self, cluster: &Cluster, sums: &mut Sums) {
        for worker in cluster.workers.iter().map(|worker| &worker.view) {
            series!(self, [("worker", &*worker.address)], {
                "kahn_worker_leader", "Whether it leads": u8::from(worker.is_leader);
                "kahn_worker_threads", "Threads for processes": worker.threads;
                "kahn_worker_budget_bytes", "Memory for processes and queues": worker.memory;
                "kahn_worker_free_bytes", "The part of that which is free": worker.room;
                "kahn_worker_resident_bytes", "Resident memory": worker.resident;
                "kahn_worker_queued_bytes", "Bytes in its queues": worker.queued_bytes;
                "kahn_worker_store_calls_total", "Calls to the bucket, with repeats and failures": worker.store_calls;
                "kahn_worker_store_put_bytes_total", "Bytes offered in them": worker.store_put_bytes;
                "kahn_worker_store_output_bytes_total", "Bytes of its output that the store has taken": worker.store_output_bytes;
                "kahn_worker_store_checkpoint_bytes_total", "The same of its checkpoints": worker.store_checkpoint_bytes;
                "kahn_worker_store_repeated_bytes_total", "Bytes sent again since they were late": worker.store_repeated_bytes;
            });
            sums!(self, sums, worker.jobs.len(), [("worker", &*worker.address)], {
                "kahn_worker_sent_bytes_total", "Tokens sent to other workers": worker.sent_bytes;
                "kahn_worker_busy_seconds_total", "Time spent in firings": seconds(worker.busy_nanoseconds);
            });
        }
    }

    fn add_job(&mut self, job: &JobView, sums: &mut Sums) {
        // A count that rose as old events were read would look like news.
        for sort in Sort::ALL.into_iter().filter(|_| job.is_history_whole) {
            let count = job.history.totals.get(&sort).copied().unwrap_or(0);
            series!(self, [(JOB, &*job.name), ("event", &spelling(sort))], {
                "kahn_job_events_total", "Events since it was first submitted": count;
            });
        }
        // Holders that don't answer leave these too low, and a counter that steps back is taken to have begun anew.
        let fed = job.fed.filter(|fed| !fed.is_unknown);
        if let Some((fed, unread)) = fed.zip(job.lag.unread_bytes) {
            series!(self, [(JOB, &*job.name)], {
                "kahn_job_fed_bytes_total", "Live input that is durable": fed.durable;
                "kahn_job_gap_bytes_total", "The part of that which is gaps": fed.gap_bytes;
                "kahn_job_received_bytes_total", "The part that is not": fed.durable.saturating_sub(fed.gap_bytes);
                "kahn_job_lost_bytes_total", "Live input that went with its disks": fed.lost_bytes;
                "kahn_job_unread_bytes", "Live input that it has yet to read": unread;
            });
        }
        for loss in job.losses.iter().map(|view| &view.loss).filter(|_| fed.is_some()) {
            series!(self, [(JOB, &*job.name), ("source", &loss.source)], {
                "kahn_source_gap_bytes_total", "The gaps of a live source that has any": loss.gap_bytes;
            });
        }
        if let Some(seconds) = job.behind_seconds {
            series!(self, [(JOB, &*job.name)], {
                "kahn_job_behind_seconds", "The time from a sample to its saved output": seconds;
            });
        }
        if let Some(weight) = &job.weight {
            series!(self, [(JOB, &*job.name)], {
                "kahn_job_weight_ratio", "The share of its latest data that has weight": weight.share;
            });
            for input in &weight.without {
                series!(self, [(JOB, &*job.name), ("input", input)], {
                    "kahn_input_without_weight", "1 for an input most of whose latest data has none": 1;
                });
            }
        }
        job.hops.iter().for_each(|hops| self.add_hops(job, hops));
        job.stages.iter().for_each(|stage| self.add_stage(job, stage, sums));
        job.links.iter().for_each(|link| self.add_link(job, link, sums));
    }

    fn add_hops(&mut self, job: &JobView, Hops { stages, waits_for, causes, workers, .. }: &Hops) {
        for (stage, (hop, view)) in stages.iter().flat_map(|it| it.hops.iter().map(|hop| (&*it.stage, hop))) {
            series!(self, [(JOB, &*job.name), ("stage", stage), ("hop", &spelling(hop))], {
                "kahn_hop_mean_seconds", "The recent delay at a hop, over a stage's processes": view.mean_seconds;
                "kahn_hop_slowest_seconds", "That of the slowest of them": view.slowest_seconds;
                "kahn_hop_longest_seconds", "The longest single one": view.longest_seconds;
            });
        }
        if let Some(straggler) = waits_for {
            series!(self, [(JOB, &*job.name), ("worker", &straggler.worker.to_string())], {
                "kahn_job_waits_for_seconds", "How late the worker is that the others wait for": straggler.seconds;
            });
        }
        for (cause, share) in causes {
            series!(self, [(JOB, &*job.name), ("cause", &spelling(cause))], {
                "kahn_job_waiting_ratio", "The part of the recent time for which its sinks waited for this": *share;
            });
        }
        for pace in workers {
            series!(self, [(JOB, &*job.name), ("worker", &pace.worker.to_string())], {
                "kahn_job_awaited_ratio", "The part of the recent time for which its sinks waited for a worker": pace.share;
                "kahn_job_late_seconds", "How far what waits for a worker trails the rest of its stage": pace.late_seconds;
            });
        }
    }

    fn add_stage(&mut self, job: &JobView, view: &StageView, sums: &mut Sums) {
        let labels = [(JOB, &*job.name), ("stage", &view.stage.name)];
        series!(self, labels, { "kahn_stage_processes", "Processes in the stage": view.stage.processes; });
        if let Some(bytes) = view.saved_bytes {
            series!(self, labels, {
                "kahn_stage_saved_bytes_total", "Bytes that these sinks have saved": bytes;
                "kahn_stage_stuck_sinks", "How many of them wait on a true deadlock": view.stuck;
            });
        }
        let Some(usage) = &view.usage else { return };
        sums!(self, sums, job.shards, labels, {
            "kahn_stage_firings_total", "Firings": usage.firings;
            "kahn_stage_busy_seconds_total", "Time spent in firings": seconds(usage.nanoseconds);
        });
        if let Some(lag) = usage.lag_nanoseconds {
            series!(self, labels, {
                "kahn_stage_lag_seconds", "How far its latest source is behind the clock": seconds(lag);
            });
        }
        let waits = [("input", usage.reading), ("room", usage.writing), ("store", usage.saving)];
        for (cause, count) in waits {
            series!(self, [labels[0], labels[1], ("cause", cause)], {
                "kahn_stage_waiting_processes", "Processes that wait": count;
            });
        }
    }

    fn add_link(&mut self, job: &JobView, view: &LinkView, sums: &mut Sums) {
        let Some(usage) = view.usage else { return };
        let name = |stage: StageId| &*job.stages[stage as usize].stage.name;
        let labels = [(JOB, &*job.name), ("from", name(view.link.from)), ("to", name(view.link.to))];
        sums!(self, sums, job.shards, labels, {
            "kahn_queue_written_bytes_total", "Bytes written from one stage to another": usage.written_bytes;
        });
        series!(self, labels, {
            "kahn_queue_bytes", "Bytes queued between them": usage.queued_bytes;
            "kahn_queue_capacity_bytes", "The capacity of those queues": usage.capacity_bytes;
        });
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (&(name, help), all_series) in &self.0 {
            let counter = name.strip_suffix("_total");
            let sort = if counter.is_some() { MetricType::Counter } else { MetricType::Gauge };
            let mut metric = encoder.encode_descriptor(counter.unwrap_or(name), help, None, sort)?;
            for (labels, value) in all_series {
                let mut series = metric.encode_family(labels)?;
                match counter {
                    Some(_) => series.encode_counter::<NoLabelSet, _, u64>(value, None)?,
                    None => series.encode_gauge(value)?,
                }
            }
        }
        Ok(())
    }
}

fn seconds(nanoseconds: u64) -> f64 {
    nanoseconds as f64 / 1e9
}

/// An enum's variant as JSON spells it.
pub fn spelling(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().into()
}
