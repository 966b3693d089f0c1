//! A user replaces a job while the leader's append about it is stalled.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kahn_core::budget::Budget;
use kahn_core::control::Timings;
use kahn_core::io::{Action, Input, Reply, Request, Ticket};
use kahn_core::ledger::{
    self, Change, Extent, Job, JobChange, JobOptions, JobState, Ledger, LogTail, Record, Submission,
};
use kahn_core::plan::Contact;
use kahn_core::time::{MILLISECOND, Moment, Time};
use kahn_core::{Node, NodeConfig};

const JOB: &str = "night";

/// One node and its log. Its other requests wait for the test.
struct Scene {
    node: Node,
    now: Time,
    log: Vec<Bytes>,
    unanswered: Vec<(Ticket, Request)>,
}

impl Scene {
    fn new() -> Self {
        let config = NodeConfig {
            contact: Contact { id: 7, address: ([127, 0, 0, 1], 1).into() },
            threads: 1,
            budget: Arc::new(Budget::new(1 << 30, 1 << 20)),
            registry: Arc::default(),
            timings: Timings { model: String::new(), plain: 1.0, kinds: BTreeMap::new() },
        };
        Self {
            node: Node::new(config, Moment { now: 0, unix: 0.0 }),
            now: 0,
            log: vec![],
            unanswered: vec![],
        }
    }

    fn commit(&mut self, changes: Vec<Change>) {
        self.log.push(ledger::encode(&Record { author: 0, time: 0.0, changes }));
    }

    /// Runs for a while, answering the requests that `is_answered` picks.
    fn run(&mut self, is_answered: impl Fn(&Request) -> bool) {
        for _ in 0..20 {
            self.now += 10 * MILLISECOND;
            let moment = Moment { now: self.now, unix: 0.0 };
            self.node.advance(moment);
            while let Some(action) = self.node.action() {
                match action {
                    Action::Request(ticket, request) => self.unanswered.push((ticket, request)),
                    Action::Cancel(ticket) => self.unanswered.retain(|(open, _)| *open != ticket),
                    _ => {}
                }
            }
            for (ticket, request) in self.unanswered.extract_if(.., |(_, request)| is_answered(request)) {
                let reply = match request {
                    Request::ReadLog { from } => Reply::Tail(LogTail {
                        snapshot: None,
                        records: self.log[from as usize - 1..].to_vec(),
                    }),
                    Request::Append { index, record } => {
                        let is_free = index as usize > self.log.len();
                        self.log.extend(is_free.then_some(record));
                        Reply::Appended(is_free)
                    }
                    _ => Reply::Missing,
                };
                self.node.handle(moment, Input::Answer(ticket, Ok(reply)));
            }
        }
    }

    fn job(&self) -> Job {
        let mut ledger = Ledger::default();
        ledger.catch_up(&LogTail { snapshot: None, records: self.log.clone() }).unwrap();
        ledger.jobs[JOB].clone()
    }
}

fn submit(folder: &str) -> Change {
    let submission = Submission {
        folder: folder.into(),
        network: Extent::whole(format!("{folder}/network"), b"{}"),
        kinds: BTreeMap::new(),
        sinks: vec![(0, "out".into())],
        live_sources: vec![],
        lockstep: false,
        can_stop: true,
    };
    Change::Submit(JOB.into(), submission, JobOptions::default())
}

/// `rm` deletes the old job's network, which the leader takes for that job's failure.
#[test]
fn a_removed_jobs_failure_does_not_fall_on_its_namesake() {
    let is_read = |request: &Request| matches!(request, Request::ReadLog { .. });
    let is_log = |request: &Request| is_read(request) || matches!(request, Request::Append { .. });
    let mut scene = Scene::new();
    scene.run(is_log);
    scene.commit(vec![submit("jobs/night-1")]);
    scene.run(is_read);

    let cancel = Change::Job(JOB.into(), JobChange::Cancel);
    scene.commit(vec![cancel, Change::Remove(JOB.into()), submit("jobs/night-2")]);
    scene.run(|request| matches!(request, Request::Get { .. }));
    scene.run(is_log);

    let job = scene.job();
    assert_eq!((job.state, job.cause), (JobState::Waiting, None));
    assert!(job.run > 0, "the leader has taken it up");
}
