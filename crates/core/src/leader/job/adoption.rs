//! Finding a run that an earlier leader started, from its workers' reports.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_network::placement::Slot;
use kahn_protocol::assignment::Assignment;
use kahn_protocol::control::{News, RunReport};
use kahn_protocol::ledger::RunId;
use kahn_protocol::lives::{Epoch, Tenure};
use kahn_protocol::time::Time;

use super::lifecycle::Interruption;
use super::roster::{Layout, Post, Roster};
use crate::io::Link;
use crate::leader::scope::Scope;

#[derive(Default)]
pub(super) struct Adoption {
    reports: BTreeMap<(Link, Epoch), RunReport>,
    /// How many processes they have.
    processes: usize,
    /// The news that needs the whole run.
    deferred: Vec<(Link, u64, News)>,
    is_broken: bool,
    /// The job's greatest age by any report, and when that came.
    age: Option<(Time, Time)>,
}

/// A run as its workers have it.
pub(super) struct Adopted {
    pub roster: Roster,
    pub assignment: Assignment,
    pub age: Option<Time>,
    pub news: Vec<(Link, u64, News)>,
}

impl Adoption {
    pub fn take_report(&mut self, now: Time, link: Link, report: RunReport) {
        self.age = self.age_at(now).max(report.age).map(|age| (age, now));
        self.is_broken |= report.is_audit;
        self.processes += report.processes.values().map(Vec::len).sum::<usize>();
        self.reports.insert((link, report.life), report);
    }

    fn age_at(&self, now: Time) -> Option<Time> {
        self.age.map(|(age, at)| age + (now - at))
    }

    pub fn has(&self, link: Link) -> bool {
        self.reports.keys().any(|&(own, _)| own == link)
    }

    /// Returns the news if it is output, which is committed at once.
    pub fn defer(&mut self, run: RunId, link: Link, number: u64, news: News) -> Option<News> {
        match news {
            _ if !self.reports.contains_key(&(link, Tenure::of_news(run, number).life)) => {}
            News::Output(Some(_), _) if !self.is_broken => return Some(news),
            news => self.deferred.push((link, number, news)),
        }
        None
    }

    /// Whether the reports have all of so many processes, or why they never will.
    pub fn is_whole(&self, scope: &Scope, processes: Option<usize>) -> Result<bool, Interruption> {
        let (members, workers) = (&scope.members, &scope.job.workers);
        if !self.is_broken {
            let Some(processes) = processes else { return Ok(false) };
            assert!(self.processes <= processes, "no process is on two workers");
            if self.processes == processes {
                return Ok(true);
            } else if members.expects_more_of(workers, scope.io.now, true) {
                return Ok(false);
            }
        }
        let lost = workers.iter().filter_map(|&worker| Some((worker, members.loss(worker.id)?)));
        let lost: Vec<_> = lost.collect();
        Err(if lost.is_empty() { Interruption::NewLeader } else { Interruption::Lost(lost) })
    }

    /// The slot of each process that nobody has reported, if the run could go on with new lives in their seats.
    pub fn absent_slots(&self, scope: &Scope, processes: usize) -> Option<BTreeMap<ProcessId, Slot>> {
        let present = BTreeSet::from_iter(self.reports.values().map(|report| report.index));
        let floors = scope.members.iter().flat_map(|(_, member)| &member.floors);
        let floors = floors.filter(|(id, _)| id.run == scope.run && !present.contains(&id.slot.worker));
        let slots = floors.flat_map(|(id, held)| held.processes.iter().map(|&process| (process, id.slot)));
        let has_gone = self.reports.values().any(|report| report.age.is_some());
        Some(BTreeMap::from_iter(slots))
            .filter(|slots| has_gone && !self.is_broken && self.processes + slots.len() == processes)
    }

    pub fn finish(self, scope: &Scope, absent: &BTreeMap<ProcessId, Slot>) -> Adopted {
        let mut slots = vec![Slot { worker: 0, thread: 0 }; self.processes + absent.len()];
        absent.iter().for_each(|(&process, &slot)| slots[process as usize] = slot);
        let mut assignment = Assignment::default();
        for report in self.reports.values() {
            assignment.merge(&report.assignment);
            for (&thread, processes) in &report.processes {
                processes
                    .iter()
                    .for_each(|&process| slots[process as usize] = Slot { worker: report.index, thread });
            }
        }
        let post = |(&(link, life), report): (_, &RunReport)| {
            (report.index, Post { link, life, is_briefed: life == 0 || report.age.is_some() })
        };
        let posts = BTreeMap::from_iter(self.reports.iter().map(post));
        Adopted {
            roster: Roster::new(scope.run, Layout { workers: scope.job.workers.clone(), slots }, posts),
            assignment,
            age: self.age_at(scope.io.now),
            news: self.deferred,
        }
    }
}
