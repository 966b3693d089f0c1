//! The workers that the leader is in touch with.

use std::collections::BTreeMap;

use kahn_protocol::control::{BEAT, Control, Profile, SILENCE, reticence};
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};

use crate::io::{Io, Link};

/// A worker that is blamed twice in this time is left out of new runs.
const BLAME_MEMORY: Time = 60 * SECOND;
/// For this long at first, and twice as long each time after.
const FIRST_SHUNNING: Time = 15 * SECOND;
/// A worker that would be slow to doubt the leader needs fewer beats, but one in this many.
const MOST_BEATS_APART: u64 = 4;
/// In a smaller cluster, workers find a new leader quickly enough without a link to it beforehand.
const FEWEST_FOR_HEIR: usize = 32;
/// Opening those links must not compete with a recovery.
const CALM_FOR_HEIR: Time = 5 * SECOND;

/// Whether these are too many of all the workers to have failed by chance at one time.
pub(super) fn is_crowd(some: usize, all: usize) -> bool {
    some > (all / 8).max(16)
}

pub(super) struct Member {
    pub profile: Profile,
    heard_at: Time,
    /// As it was last told.
    rank: u32,
    pub room: u64,
    /// It is being drained, and gets no new runs.
    pub is_leaving: bool,
    pub resident: u64,
    /// By job.
    pub reserved: BTreeMap<String, u64>,
    /// The weight in each job's queues.
    queued: BTreeMap<String, u64>,
}

impl Member {
    /// Whether other jobs hold enough of its memory to be the reason why this one lacks some.
    pub fn is_crowded(&self, job: &str) -> bool {
        let others = self.reserved.iter().chain(&self.queued).filter(|(name, _)| *name != job);
        others.map(|(_, bytes)| bytes).sum::<u64>() > self.profile.memory / 8
    }
}

#[derive(Default)]
struct Blame {
    count: u32,
    last_at: Time,
    shunnings: u32,
    shunned_until: Time,
}

pub(super) struct Members {
    by_link: BTreeMap<Link, Member>,
    blame: BTreeMap<WorkerId, Blame>,
    beat_at: Time,
    heir: Option<Link>,
    /// When a worker last joined.
    pub changed_at: Time,
    /// When a job last let go of its memory.
    pub released_at: Time,
}

impl Members {
    pub fn new(now: Time) -> Self {
        Self {
            by_link: BTreeMap::new(),
            blame: BTreeMap::new(),
            beat_at: now,
            heir: None,
            changed_at: now,
            released_at: now,
        }
    }

    pub fn count(&self) -> usize {
        self.by_link.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Link, &Member)> {
        self.by_link.iter()
    }

    pub fn heir(&self) -> Option<Link> {
        self.heir
    }

    pub fn link_of(&self, id: WorkerId) -> Option<Link> {
        self.by_link.iter().find(|(_, member)| member.profile.contact.id == id).map(|(&link, _)| link)
    }

    pub fn join(&mut self, io: &mut Io, link: Link, profile: Profile) {
        let rank = self.count().saturating_sub(1) as u32;
        self.by_link.insert(
            link,
            Member {
                room: profile.memory,
                is_leaving: false,
                resident: 0,
                profile,
                heard_at: io.now,
                rank,
                reserved: BTreeMap::new(),
                queued: BTreeMap::new(),
            },
        );
        self.changed_at = io.now;
        io.send(link, Control::Beat { rank, is_able: true, heir: None });
    }

    pub fn remove(&mut self, link: Link) -> Option<Contact> {
        self.heir.take_if(|heir| *heir == link);
        self.by_link.remove(&link).map(|member| member.profile.contact)
    }

    /// Returns whether the link is a member's.
    pub fn hear(&mut self, link: Link, now: Time) -> bool {
        self.by_link.get_mut(&link).map(|member| member.heard_at = now).is_some()
    }

    pub fn note_memory(&mut self, link: Link, room: u64, resident: u64) {
        self.by_link.entry(link).and_modify(|member| (member.room, member.resident) = (room, resident));
    }

    pub fn note_leaving(&mut self, link: Link) {
        self.by_link.entry(link).and_modify(|member| member.is_leaving = true);
    }

    pub fn reserve(&mut self, link: Link, job: &str, bytes: u64) {
        self.by_link.entry(link).and_modify(|member| _ = member.reserved.insert(job.to_owned(), bytes));
    }

    pub fn note_queued(&mut self, link: Link, job: &str, bytes: u64) {
        if let Some(member) = self.by_link.get_mut(&link).filter(|member| member.reserved.contains_key(job)) {
            member.queued.insert(job.to_owned(), bytes);
        }
    }

    pub fn release(&mut self, now: Time, job: &str) {
        for member in self.by_link.values_mut() {
            member.reserved.remove(job);
            member.queued.remove(job);
        }
        self.released_at = now;
    }

    pub fn forgive(&mut self, pause: Time) {
        self.by_link.values_mut().for_each(|member| member.heard_at += pause);
    }

    /// Sends a beat if one is due, and returns the members that have been silent too long.
    pub fn beat(&mut self, io: &mut Io, is_able: bool) -> Vec<Link> {
        if io.now < self.beat_at + BEAT / 2 {
            return vec![];
        }
        let is_beat_due = (self.beat_at / BEAT) != (io.now / BEAT);
        self.beat_at = io.now;
        if is_beat_due {
            self.appoint_heir(io.now);
            self.send_beats(io, is_able);
            self.blame.retain(|_, blame| io.now < blame.last_at.max(blame.shunned_until) + 10 * BLAME_MEMORY);
        }
        let now = io.now;
        let silent_for = |span: Time| {
            let is_silent =
                move |link: Link, member: &Member| link != Link::Own && now >= member.heard_at + span;
            self.by_link.iter().filter(move |(link, member)| is_silent(**link, member)).map(|(&link, _)| link)
        };
        // Then it may be the leader that is hard of hearing.
        let is_crowd = is_crowd(silent_for(SILENCE / 2).count(), self.count());
        silent_for(if is_crowd { 3 * SILENCE } else { SILENCE }).collect()
    }

    /// Every worker dials a new heir, so it changes only to go from a busy worker to a spare.
    fn appoint_heir(&mut self, now: Time) {
        let has_runs = self.by_link.values().any(|member| !member.reserved.is_empty());
        if has_runs && self.count() >= FEWEST_FOR_HEIR && now >= self.released_at + CALM_FOR_HEIR {
            let others = self.by_link.iter().filter(|(link, _)| **link != Link::Own);
            let first = others.min_by_key(|&(&link, member)| {
                (!member.reserved.is_empty(), self.heir != Some(link), member.profile.contact.id)
            });
            self.heir = first.map(|(&link, _)| link);
        }
    }

    /// Spares rank first, having a core to lead with. Ids are random, so those in front seldom fail together.
    fn send_beats(&mut self, io: &mut Io, is_able: bool) {
        let heir = self.heir.map(|link| self.by_link[&link].profile.contact);
        let mut line: Vec<_> = self.by_link.iter_mut().filter(|(link, _)| **link != Link::Own).collect();
        line.sort_by_key(|(_, Member { profile, reserved, .. })| {
            (heir != Some(profile.contact), !reserved.is_empty(), profile.contact.id)
        });
        for (rank, (&link, member)) in (0..).zip(line) {
            let apart = (1 + reticence(rank.min(member.rank)) / SECOND).min(MOST_BEATS_APART);
            if (io.now / BEAT + Time::from(rank)).is_multiple_of(apart) {
                member.rank = rank;
                io.send(link, Control::Beat { rank, is_able, heir });
            }
        }
    }

    /// Notes a fault that lies with one of some workers, such as a link that fails between two. When the
    /// blame comes again, the worker with the most is shunned: one is enough to settle it.
    pub fn blame(&mut self, now: Time, suspects: &[WorkerId]) {
        for &suspect in suspects {
            let blame = self.blame.entry(suspect).or_default();
            let is_recent = now < blame.last_at.max(blame.shunned_until) + BLAME_MEMORY;
            (blame.count, blame.last_at) = (if is_recent { blame.count + 1 } else { 1 }, now);
        }
        let worst = suspects.iter().max_by_key(|suspect| self.blame[suspect].count);
        if let Some(blame) =
            worst.and_then(|worst| self.blame.get_mut(worst)).filter(|blame| blame.count >= 2)
        {
            blame.shunned_until = now + (FIRST_SHUNNING << blame.shunnings.min(6));
            blame.shunnings += 1;
        }
    }

    pub fn is_shunned(&self, id: WorkerId, now: Time) -> bool {
        self.blame.get(&id).is_some_and(|blame| now < blame.shunned_until)
    }
}
