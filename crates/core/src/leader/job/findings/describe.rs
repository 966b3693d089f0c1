//! Putting what the detector found into names and words.

use kahn_network::placement::station_of;
use kahn_network::{Graph, ProcessId};
use kahn_protocol::finding::{Activity, Chain, ChainEnd, Hop};
use kahn_protocol::ledger::{Cause, FullReport, Reason, SinkWait, WaitReport};
use kahn_protocol::time::{SECOND, Time, milliseconds};

use crate::leader::job::roster::Roster;
use crate::leader::job::store_waits::StoreWaits;

/// Allows for a run's start, and for a finding's way to the leader.
const REPORT_DELAY: Time = 3 * SECOND;

pub(in crate::leader::job) struct Describer<'a> {
    pub graph: &'a Graph,
    pub roster: &'a Roster,
    pub store_waits: &'a StoreWaits,
}

impl Describer<'_> {
    /// The cause of a sink's stall.
    pub fn stall(&self, sink: ProcessId, chain: &Chain, lacks_memory: bool) -> Cause {
        let memory = if lacks_memory { ", and there is no memory to grow the full queues" } else { "" };
        let (sink, (on, age)) = (self.name(sink), self.cause(chain.end));
        let quiet_source = match chain.end {
            ChainEnd::Process(source, Activity::Quiet, _) if age.is_some() => Some(self.name(source)),
            _ => None,
        };
        let whole = SinkWait { sink, on: self.end(chain) + memory, quiet_source };
        let words = whole.to_string();
        Reason::SinkWaits(SinkWait { on: on + memory, ..whole }.into()).saying(words)
    }

    pub fn name(&self, process: ProcessId) -> String {
        self.graph.processes[process as usize].name.clone()
    }

    pub fn names(&self, processes: &[ProcessId]) -> Vec<String> {
        processes.iter().map(|&process| self.name(process)).collect()
    }

    pub fn waits(&self, hops: &[Hop]) -> Vec<WaitReport> {
        let report = |hop: &Hop| WaitReport {
            process: self.name(hop.process),
            worker: self.roster.host_of(hop.process).address.to_string(),
            channel: self.graph.channel_name(hop.channel),
            position: hop.position,
            waited_ms: milliseconds(hop.age),
            full: hop.full.as_ref().map(|full| FullReport {
                fill: full.fill(),
                capacity: full.capacity(),
                writer_room: full.near.room,
                reader_room: full.far.unwrap_or(full.near).room,
            }),
        };
        hops.iter().map(report).collect()
    }

    /// The chain's processes, the one at its end, and any other that has that one's thread.
    pub fn chain(&self, chain: &Chain) -> Vec<String> {
        let end = match chain.end {
            ChainEnd::Process(last, Activity::HeldUpBy(other), _) if other != last => vec![last, other],
            ChainEnd::Process(last, ..) => vec![last],
            _ => vec![],
        };
        chain.hops.iter().map(|hop| hop.process).chain(end).map(|process| self.name(process)).collect()
    }

    /// What the chain's last wait is for.
    pub fn end(&self, chain: &Chain) -> String {
        let (mut words, age) = self.cause(chain.end);
        words.extend(age.map(|seconds| format!(" for {seconds:.1} s")));
        words.extend(
            (chain.omitted > 0).then(|| format!(" (after {} waits that are not listed)", chain.omitted)),
        );
        words
    }

    /// Whether the chain ends at a live antenna that has been quiet since the job began, as all are before dusk. Any other
    /// source that is quiet from the start is a stall.
    pub fn awaits_night(&self, chain: &Chain, job_age: Time) -> bool {
        let ChainEnd::Process(source, Activity::Quiet, quiet_for) = chain.end else { return false };
        let (process, processes) = (self.graph.process(source), &self.graph.processes);
        process.kind == "live"
            && quiet_for + REPORT_DELAY >= job_age
            && chain.hops.iter().all(|hop| hop.position == 0)
            && self.store_waits.cause_for(source).is_none()
            && (station_of(process).is_some() || processes.iter().any(|other| other.kind == "instrument"))
    }

    /// The words, and for how many seconds they have held, if they leave that to be added.
    fn cause(&self, end: ChainEnd) -> (String, Option<f64>) {
        let words = match end {
            ChainEnd::InFlight => "data or an acknowledgement is still in transit".into(),
            ChainEnd::Cycle(process) => {
                format!("the waits form a cycle through `{}`", self.name(process))
            }
            ChainEnd::Moving => "the processes that it depends on are still making progress".into(),
            ChainEnd::Unknown => "a worker that it depends on cannot be reached or doesn't answer".into(),
            ChainEnd::Process(process, activity, time) => {
                let (name, seconds) = (self.name(process), time as f64 / SECOND as f64);
                match activity {
                    Activity::Quiet | Activity::Saving
                        if let Some(cause) = self.store_waits.cause_for(process) =>
                    {
                        format!("`{name}` is held up: {cause}")
                    }
                    Activity::Running if time >= SECOND => {
                        format!("`{name}` has been still for {seconds:.1} s, and waits for its thread")
                    }
                    Activity::Running => format!("`{name}` is running"),
                    Activity::Quiet if self.graph.process(process).role == kahn_process::Role::Sink => {
                        format!("sink `{name}` is down, or slow")
                    }
                    Activity::Quiet => {
                        return (format!("the source `{name}` has sent no whole token"), Some(seconds));
                    }
                    Activity::Saving => format!(
                        "`{name}` has waited {seconds:.1} s for the store, or for its state to be saved"
                    ),
                    Activity::Spilling => format!("`{name}` waits for a backlog on its worker's disk"),
                    Activity::Unattached(channel) => {
                        let reader = self.graph.channel(channel).reader;
                        let worker = self.roster.host_of(reader).address;
                        format!("`{name}` waits for `{}` to start on worker {worker}", self.name(reader))
                    }
                    Activity::HeldUpBy(other) => {
                        return (format!("process `{}` has not returned", self.name(other)), Some(seconds));
                    }
                    Activity::Over => format!("`{name}` will not run again"),
                }
            }
        };
        (words, None)
    }
}
