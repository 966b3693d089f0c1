//! Races that the simulator's faults are too coarse to set up.

use std::collections::BTreeMap;
use std::sync::Arc;

use kahn_core::budget::Budget;
use kahn_core::control::{Answer, Control, Profile, Question, Timings};
use kahn_core::io::{Action, Input, Link, Reply, Request};
use kahn_core::ledger::{
    Change, Extent, JobChange, JobOptions, JobState, Ledger, LogTail, Record, Submission,
};
use kahn_core::plan::Contact;
use kahn_core::time::Moment;
use kahn_core::{Node, NodeConfig};

fn submit(folder: &str) -> Change {
    let submission = Submission {
        folder: folder.into(),
        network: Extent::whole(format!("{folder}/network"), b"{}"),
        kinds: BTreeMap::new(),
        sinks: vec![],
        live_sources: vec![],
        lockstep: false,
        can_stop: true,
    };
    Change::Submit("night".into(), submission, JobOptions::default())
}

/// While the leader stores a stopped job's last chapter, a user removes the job and submits another.
#[test]
fn a_removed_jobs_chapter_does_not_close_that_of_its_namesake() {
    let extent = Extent::whole("jobs/night-1/chapters/0".into(), b"{}");
    let close = JobChange::CloseChapter { extent, first_output: 0, first_event: 0, outputs: 20, events: 0 };
    let changes = vec![
        submit("jobs/night-1"),
        Change::Job("night".into(), JobChange::Cancel),
        Change::Remove("night".into()),
        submit("jobs/night-2"),
        Change::Job("night".into(), close),
    ];
    let mut ledger = Ledger::default();
    ledger.apply(&Record { author: 0, time: 0.0, changes });
    let job = &ledger.jobs["night"];
    assert!(job.state == JobState::Waiting && job.recent.previous.is_none());
}

/// A worker that restarts at a dead leader's address dials itself, and may have won before it hears that.
#[test]
fn a_leader_keeps_its_own_worker_when_its_greeting_comes_back() {
    let (moment, contact) =
        (Moment { now: 0, unix: 0.0 }, Contact { id: 7, address: ([127, 0, 0, 1], 1).into() });
    let timings = Timings { model: String::new(), plain: 1.0, sustained: None, kinds: BTreeMap::new() };
    let profile = Profile { contact, threads: 1, memory: 1 << 30, kinds: BTreeMap::new(), timings };
    let (budget, timings) = (Arc::new(Budget::new(profile.memory, 1 << 20)), profile.timings.clone());
    let mut node =
        Node::new(NodeConfig { contact, threads: 1, budget, registry: Arc::default(), timings }, moment);
    while !node.is_leader() {
        node.advance(moment);
        while let Some(Action::Request(ticket, request)) = node.action() {
            let is_read = matches!(request, Request::ReadLog { .. });
            let reply = if is_read { Reply::Tail(LogTail::default()) } else { Reply::Appended(true) };
            node.handle(moment, Input::Answer(ticket, Ok(reply)));
        }
    }

    node.handle(moment, Input::Received(Link::Accepted(1), Control::Hello(profile.into())));
    node.handle(moment, Input::Closed { link: Link::Accepted(1), refused: false });
    node.handle(moment, Input::Received(Link::Accepted(2), Control::Ask(Question::Overview)));
    node.advance(moment);
    let workers = std::iter::from_fn(|| node.action()).find_map(|action| match action {
        Action::Send(_, Control::Answer(Ok(Answer::Overview(overview)))) => Some(overview.workers.len()),
        _ => None,
    });
    assert_eq!(workers, Some(1));
}
