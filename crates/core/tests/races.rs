//! Races that the simulator's faults are too coarse to set up.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kahn_core::io::{Action, Input, Link, Reply, Request, Ticket};
use kahn_core::{Node, NodeConfig};
use kahn_protocol::budget::Budget;
use kahn_protocol::control::{Answer, Control, Profile, Question, Timings};
use kahn_protocol::ledger::{
    self, Change, Extent, Job, JobChange, JobOptions, JobState, Ledger, LogTail, Record, Submission,
};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, Moment, Time};

const JOB: &str = "night";

fn profile() -> Profile {
    let contact = Contact { id: 7, address: ([127, 0, 0, 1], 1).into() };
    let timings = Timings { model: String::new(), plain: 1.0, sustained: None, kinds: BTreeMap::new() };
    Profile {
        domain: None,
        set_aside: 0,
        contact,
        threads: 1,
        memory: 1 << 30,
        kinds: BTreeMap::new(),
        code: BTreeMap::new(),
        only_job: None,
        timings,
        listening: Default::default(),
        starting: Default::default(),
    }
}

/// One node and its log. Its other requests wait for the test.
struct Scene {
    node: Node,
    now: Time,
    log: Vec<Bytes>,
    unanswered: Vec<(Ticket, Request)>,
}

impl Scene {
    fn new() -> Self {
        let Profile { contact, threads, memory, timings, .. } = profile();
        let budget = Arc::new(Budget::new(memory, 1 << 20));
        let config = NodeConfig {
            contact,
            domain: None,
            threads,
            budget,
            registry: Arc::default(),
            timings,
            only_job: None,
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
                    Request::ReadLog { from } | Request::WatchLog { from } => Reply::Tail(LogTail {
                        snapshot: None,
                        records: self.log[from as usize - 1..].to_vec(),
                    }),
                    Request::Append { index, record, .. } => {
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
        graph: None,
        kinds: BTreeMap::new(),
        code: BTreeMap::new(),
        sinks: vec![(0, "out".into())],
        live_sources: vec![],
        lockstep: false,
        can_stop: true,
        can_set: true,
        tails: vec![],
    };
    Change::Submit(JOB.into(), submission, JobOptions::default())
}

/// While the leader stores a stopped job's last chapter, a user removes the job and submits another.
#[test]
fn a_removed_jobs_chapter_does_not_close_that_of_its_namesake() {
    let extent = Extent::whole("jobs/night-1/chapters/0".into(), b"{}");
    let close = JobChange::CloseChapter { extent, first_output: 0, first_event: 0, outputs: 20, events: 0 };
    let changes = vec![
        submit("jobs/night-1"),
        Change::Job(JOB.into(), JobChange::Cancel),
        Change::Remove(JOB.into()),
        submit("jobs/night-2"),
        Change::Job(JOB.into(), close),
    ];
    let mut ledger = Ledger::default();
    ledger.apply(&Record { author: 0, time: 0.0, changes });
    let job = &ledger.jobs[JOB];
    assert!(job.state == JobState::Waiting && job.recent.previous.is_none());
}

/// While an append is stalled, `rm` deletes the old job's network, which the leader takes for that job's failure.
#[test]
fn a_removed_jobs_failure_does_not_fall_on_its_namesake() {
    let mut scene = Scene::new();
    scene.run(Request::is_for_log);
    scene.commit(vec![submit("jobs/night-1")]);
    scene.run(|request| matches!(request, Request::ReadLog { .. } | Request::WatchLog { .. }));

    let cancel = Change::Job(JOB.into(), JobChange::Cancel);
    scene.commit(vec![cancel, Change::Remove(JOB.into()), submit("jobs/night-2")]);
    scene.run(|request| matches!(request, Request::Get { .. }));
    scene.run(Request::is_for_log);

    let job = scene.job();
    assert_eq!((job.state, job.cause), (JobState::Waiting, None));
    assert!(job.run > 0, "the leader has taken it up");
}

/// A worker that restarts at a dead leader's address dials itself, and may have won before it hears that.
#[test]
fn a_leader_keeps_its_own_worker_when_its_greeting_comes_back() {
    let mut scene = Scene::new();
    scene.run(Request::is_for_log);
    let (mut node, moment) = (scene.node, Moment { now: scene.now, unix: 0.0 });
    assert!(node.is_leader());

    node.handle(moment, Input::Received(Link::Accepted(1), Control::Hello(profile().into(), vec![], vec![])));
    node.handle(moment, Input::Closed { link: Link::Accepted(1), how: kahn_core::io::Closing::Ended });
    node.handle(moment, Input::Received(Link::Accepted(2), Control::Ask(Question::Overview)));
    node.advance(moment);
    let workers = std::iter::from_fn(|| node.action()).find_map(|action| match action {
        Action::Send(_, Control::Answer(Ok(Answer::Overview(overview)))) => Some(overview.workers.len()),
        _ => None,
    });
    assert_eq!(workers, Some(1));
}
