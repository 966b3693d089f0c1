//! The workers that the leader is in touch with, and the runs that each has.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_protocol::budget::FileSystem;
use kahn_protocol::control::{Control, Heartbeat, Listening, Profile, RunReport, Status};
use kahn_protocol::floors::{FloorId, Holding, Outline};
use kahn_protocol::ledger::{RunId, WorkerId, is_folder_of};
use kahn_protocol::limits::{HEARTBEAT, LEADER_DOUBT, LONGEST_SILENCE, QUIET, SILENCE};
use kahn_protocol::lives::{Seat, Tenure};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};
use kahn_protocol::usage::Usage;
use kahn_retry::{Latency, Whereabouts};

use super::arrivals::{Arrivals, SHORTEST_SETTLING};
use crate::election::Loss;
use crate::io::{Io, Link};

const LOSS_MEMORY: Time = 600 * SECOND;
/// A slow spell of a shared machine counts against it for about this long.
const SPELL_MEMORY: Time = 4 * SECOND;

/// What a worker holds for one seat of a run.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub seat: Seat,
    pub reserved: u64,
    /// The weight in its queues.
    pub queued: u64,
    /// Its job has waited for its turn, and is known to need most of the memory.
    pub has_turn: bool,
    /// It outlasts its life in the log, to hand in what it has.
    pub is_retiring: bool,
}

/// A floor that a worker holds.
pub(super) struct HeldFloor {
    pub is_copy: bool,
    pub processes: Vec<ProcessId>,
    is_sealed: bool,
    /// Once it is sealed, and the worker has answered.
    pub outline: Option<Outline>,
}

pub(super) struct Member {
    pub profile: Profile,
    /// As last reported, without the counters.
    pub status: Status,
    /// The room that its disk would have for backlogs if it held none, and the most that this has been. Before its
    /// first status that is not known.
    pub disk: u64,
    pub most_disk: Option<u64>,
    pub runs: BTreeMap<Tenure, Share>,
    pub floors: BTreeMap<FloorId, HeldFloor>,
    /// When a run last let go of its memory here.
    pub released_at: Time,
    /// Until then, a client that has been told that it may drain this worker is taken to do so.
    may_leave_until: Time,
    /// Its heartbeat is overdue, while nearly all others come.
    pub is_doubted: bool,
    /// The mean part of its machine's time that the host has lately withheld.
    withheld: f64,
    heard_at: Time,
    status_at: Option<Time>,
    heartbeat_gap: Latency<Time>,
}

impl Member {
    pub fn contact(&self) -> Contact {
        self.profile.contact
    }

    pub fn whereabouts(&self) -> Whereabouts<'_> {
        Whereabouts::new(self.profile.contact.address, self.profile.domain.as_deref())
    }

    /// The part of the time that it asked for which its machine got in the last second.
    pub fn present_speed(&self) -> f64 {
        1.0 - self.status.cores.map_or(0.0, |cores| f64::from(cores.withheld))
    }

    /// The part that it can be expected to get in the next few. It falls at once, and rises slowly.
    pub fn expected_speed(&self) -> f64 {
        self.present_speed().min(1.0 - self.withheld)
    }

    /// Whether it is leaving, or is about to.
    pub fn is_going(&self, now: Time) -> bool {
        self.status.is_leaving || now < self.may_leave_until
    }

    /// Whether it has missed a heartbeat, and so may be the next to be given up.
    pub fn is_quiet(&self, now: Time) -> bool {
        now >= self.heard_at + 2 * HEARTBEAT
    }

    pub fn other_runs(&self, run: RunId) -> impl Iterator<Item = &Share> {
        self.runs.iter().filter(move |(other, _)| other.run != run).map(|(_, share)| share)
    }

    pub fn shares(&self, run: RunId) -> impl Iterator<Item = &Share> {
        self.runs.iter().filter(move |(own, _)| own.run == run).map(|(_, share)| share)
    }

    pub fn has_run(&self, run: RunId) -> bool {
        self.shares(run).next().is_some()
    }

    /// The memory that its seats of a run take.
    pub fn held(&self, run: RunId) -> u64 {
        self.shares(run).map(|share| share.reserved + share.queued).sum()
    }

    /// Whether other runs hold enough of its memory to be the reason why this one lacks some.
    pub fn is_crowded(&self, run: RunId) -> bool {
        self.other_runs(run).any(|share| share.has_turn)
            || self.other_runs(run).map(|share| share.reserved + share.queued).sum::<u64>()
                > self.profile.memory / 8
    }
}

pub(super) struct Members {
    by_link: BTreeMap<Link, Member>,
    links: BTreeMap<WorkerId, Link>,
    lost: BTreeMap<WorkerId, (Loss, Time)>,
    /// The workers that were lost while they started sinks, each with the time by which it is back or dead.
    lost_starting: Vec<(Profile, Time)>,
    /// The leader before this one, if it was lost.
    pub lost_leader: Option<(Contact, Loss)>,
    standby: Option<Link>,
    reviewed_at: Time,
    /// Until then, a silence may be the leader's own.
    deaf_until: Time,
    heartbeat_at: Option<Time>,
    /// What the last heartbeat said.
    output_gap: Time,
    pub arrivals: Arrivals,
    /// When a run last let go of its memory anywhere.
    released_at: Time,
    /// The memory that the leader's own worker holds for each job's graph.
    pub leading: BTreeMap<String, u64>,
    /// What it needs for the ledger.
    pub history: u64,
    /// It rises whenever a worker joins, begins to leave or is lost, or gains or loses a floor.
    pub changes: u64,
}

impl Members {
    pub fn new(now: Time, lost: Option<(Contact, Loss)>) -> Self {
        Self {
            by_link: BTreeMap::new(),
            links: BTreeMap::new(),
            lost: lost.into_iter().map(|(contact, loss)| (contact.id, (loss, now))).collect(),
            lost_starting: vec![],
            lost_leader: lost,
            standby: None,
            reviewed_at: now,
            deaf_until: 0,
            heartbeat_at: Some(now),
            output_gap: 0,
            arrivals: Arrivals::new(now),
            released_at: now,
            leading: BTreeMap::new(),
            history: 0,
            changes: 0,
        }
    }

    /// A copy for planning. Floors' outlines are as large as their networks.
    pub fn without_floors(&self) -> Self {
        let copy = |(link, member): (Link, &Member)| {
            let (profile, status, runs) =
                (member.profile.clone(), member.status.clone(), member.runs.clone());
            (link, Member { profile, status, runs, floors: BTreeMap::new(), ..*member })
        };
        Self {
            by_link: self.iter().map(copy).collect(),
            links: self.links.clone(),
            lost: self.lost.clone(),
            lost_starting: self.lost_starting.clone(),
            arrivals: self.arrivals.clone(),
            leading: self.leading.clone(),
            ..*self
        }
    }

    pub fn leading_bytes(&self) -> u64 {
        self.leading.values().sum::<u64>() + self.history
    }

    pub fn iter(&self) -> impl Iterator<Item = (Link, &Member)> {
        self.by_link.iter().map(|(&link, member)| (link, member))
    }

    pub fn get(&self, link: Link) -> Option<&Member> {
        self.by_link.get(&link)
    }

    pub fn link_of(&self, id: WorkerId) -> Option<Link> {
        self.links.get(&id).copied()
    }

    pub fn find(&self, id: WorkerId) -> Option<(Link, &Member)> {
        self.link_of(id).map(|link| (link, &self.by_link[&link]))
    }

    pub fn standby(&self) -> Option<Contact> {
        self.standby.map(|link| self.by_link[&link].contact())
    }

    /// How a worker was lost, if this leader knows that it was.
    pub fn loss(&self, id: WorkerId) -> Option<Loss> {
        self.lost.get(&id).map(|(loss, _)| *loss)
    }

    /// Whether some of these, of which this leader has heard nothing, may still be on their way. They get longer
    /// if a run would be lost without them. One whose address a member has is either that member or gone.
    pub fn expects_more_of(&self, workers: &[Contact], now: Time, has_run: bool) -> bool {
        now < self.arrivals.expected_until(workers, has_run) && {
            let taken = BTreeSet::from_iter(self.by_link.values().map(|member| member.contact().address));
            workers.iter().any(|worker| !taken.contains(&worker.address) && self.loss(worker.id).is_none())
        }
    }

    /// When every worker that is up can be taken to stay, and no more to come.
    pub fn settled_at(&self) -> Time {
        self.arrivals.settled_at().max(self.arrivals.last_at + SHORTEST_SETTLING)
    }

    /// When what there is to place on last changed.
    pub fn changed_at(&self) -> Time {
        self.arrivals.last_at.max(self.released_at)
    }

    pub fn join(&mut self, now: Time, link: Link, profile: Profile, runs: &[RunReport]) {
        self.arrivals.note(now, profile.contact.id, self.by_link.len() + 1);
        self.lost.remove(&profile.contact.id);
        self.lost_starting.retain(|(lost, until)| lost.contact != profile.contact && now < *until);
        self.links.insert(profile.contact.id, link);
        self.changes += 1;
        let share = |report: &RunReport| {
            (
                Tenure { run: report.run, life: report.life },
                Share { seat: report.index, reserved: report.reserved, ..Share::default() },
            )
        };
        let member = Member {
            status: Status { room: profile.memory, ..Status::default() },
            profile,
            runs: runs.iter().map(share).collect(),
            floors: BTreeMap::new(),
            released_at: now,
            may_leave_until: 0,
            is_doubted: false,
            withheld: 0.0,
            heard_at: now,
            status_at: None,
            disk: 0,
            most_disk: None,
            heartbeat_gap: Latency::default(),
        };
        assert!(self.by_link.insert(link, member).is_none(), "a link has one worker");
    }

    pub fn remove(&mut self, now: Time, link: Link, loss: Loss) -> Option<Contact> {
        let profile = self.by_link.remove(&link)?.profile;
        let contact = profile.contact;
        // A connection can close while its worker lives.
        self.lost_starting.extend((!profile.starting.is_empty()).then_some((profile, now + SILENCE)));
        self.standby.take_if(|standby| *standby == link);
        self.links.remove(&contact.id);
        self.changes += 1;
        self.lost.retain(|_, (_, at)| now < *at + LOSS_MEMORY);
        self.lost.insert(contact.id, (loss, now));
        Some(contact)
    }

    /// Returns whether the link is a member's.
    pub fn hear(&mut self, link: Link, now: Time) -> bool {
        self.by_link
            .get_mut(&link)
            .map(|member| (member.heard_at, member.is_doubted) = (now, false))
            .is_some()
    }

    pub fn expect_to_leave(&mut self, link: Link, until: Time) {
        self.by_link.get_mut(&link).expect("only members leave").may_leave_until = until;
    }

    pub fn note_listening(&mut self, link: Link, listening: Listening) {
        self.by_link.get_mut(&link).expect("only members report").profile.listening = listening;
    }

    pub fn note_starting(&mut self, link: Link, folders: BTreeSet<String>) {
        self.by_link.get_mut(&link).expect("only members report").profile.starting = folders;
    }

    /// A worker that may be starting a user's sink afresh, for the job with this name or for one that had it before.
    pub fn starter_for(&self, name: &str, now: Time) -> Option<Contact> {
        let lost = self.lost_starting.iter().filter(|(_, until)| now < *until).map(|(profile, _)| profile);
        let mut profiles = self.by_link.values().map(|member| &member.profile).chain(lost);
        let is_starter = |it: &&Profile| it.starting.iter().any(|folder| is_folder_of(folder, name));
        profiles.find(is_starter).map(|profile| profile.contact)
    }

    /// Gives a member's [`shared_disk`](kahn_network::placement::Host::shared_disk), as it is now or `if_emptied` of
    /// all backlogs. Statuses differ in age, so the least free space counts.
    pub fn shared_disks(&self, if_emptied: bool) -> impl Fn(&Member) -> Option<(u64, u64)> + use<> {
        let mut systems = BTreeMap::<u64, Vec<(u64, u64)>>::new();
        for Member { status, .. } in self.by_link.values() {
            let Some(FileSystem { id, free, taken }) = status.file_system else { continue };
            let (room, freed) = if if_emptied { (status.disk, taken) } else { (status.disk_room, 0) };
            // Room beyond the free space is in files that only this member can reuse.
            systems.entry(id).or_default().push((free, room.saturating_sub(free).max(freed)));
        }
        let rooms =
            BTreeMap::from_iter(systems.into_iter().filter(|(_, on)| on.len() > 1).map(|(id, on)| {
                let free = on.iter().map(|&(free, _)| free).min().unwrap_or(0);
                (id, free + on.iter().map(|&(_, own)| own).sum::<u64>())
            }));
        move |member| member.status.file_system.and_then(|FileSystem { id, .. }| Some((id, *rooms.get(&id)?)))
    }

    pub fn note_status(&mut self, now: Time, link: Link, status: Status, usages: &[(Tenure, Usage)]) {
        let member = self.by_link.get_mut(&link).expect("only members report");
        if let Some(last) = member.status_at.replace(now) {
            member.heartbeat_gap.note(now.saturating_sub(last));
            let weight = (now.saturating_sub(last) as f64 / SPELL_MEMORY as f64).min(1.0);
            member.withheld += weight * (1.0 - member.present_speed() - member.withheld);
        }
        member.disk = status.disk;
        member.most_disk = member.most_disk.max(Some(member.disk));
        self.changes += u64::from(member.status.is_leaving != status.is_leaving);
        member.status = status;
        for (run, usage) in usages {
            if let Some(share) = member.runs.get_mut(run) {
                share.queued = usage.kinds.values().map(|kind| kind.queued_bytes).sum();
            }
        }
    }

    pub fn note_floors(&mut self, link: Link, gained: Vec<Holding>, lost: &[FloorId]) {
        let floors = &mut self.by_link.get_mut(&link).expect("only members report").floors;
        floors.retain(|id, _| !lost.contains(id));
        let held = |Holding { id, is_copy, processes }| {
            (id, HeldFloor { is_copy, processes, is_sealed: false, outline: None })
        };
        floors.extend(gained.into_iter().map(held));
        self.changes += 1;
    }

    pub fn expect_floor(&mut self, keeper: Contact, id: FloorId) {
        if let Some(member) = self.links.get(&keeper.id).and_then(|link| self.by_link.get_mut(link)) {
            let unknown = HeldFloor { is_copy: true, processes: vec![], is_sealed: false, outline: None };
            member.floors.entry(id).or_insert(unknown);
        }
    }

    pub fn note_sealed(&mut self, link: Link, outlines: Vec<(FloorId, Option<Outline>)>) {
        let floors = &mut self.by_link.get_mut(&link).expect("only members report").floors;
        for (id, outline) in outlines {
            if let Some(held) = floors.remove(&id).filter(|_| outline.is_some()) {
                floors.insert(id, HeldFloor { outline, ..held });
            }
        }
    }

    /// Asks for the outlines of these floors. The log must have ended their run or life.
    pub fn seal_floors(&mut self, io: &mut Io, is_meant: impl Fn(&FloorId) -> bool) {
        for (&link, member) in &mut self.by_link {
            let meant = member.floors.iter_mut().filter(|(id, _)| is_meant(id));
            let ids =
                meant.filter_map(|(&id, held)| (!std::mem::replace(&mut held.is_sealed, true)).then_some(id));
            let ids = Vec::from_iter(ids);
            if !ids.is_empty() {
                io.send(link, Control::Seal(ids));
            }
        }
    }

    /// A copy comes with the worker that keeps it.
    pub fn drop_floors(&mut self, io: &mut Io, is_meant: impl Fn(&FloorId, Option<Contact>) -> bool) {
        for (&link, member) in &mut self.by_link {
            let holder = member.contact();
            let meant = member.floors.extract_if(.., |id, held| is_meant(id, held.is_copy.then_some(holder)));
            let ids = Vec::from_iter(meant.map(|(id, _)| id));
            if !ids.is_empty() {
                io.send(link, Control::DropFloors(ids));
            }
        }
    }

    pub fn add_run(&mut self, link: Link, run: Tenure, share: Share) {
        self.by_link.get_mut(&link).expect("runs are placed on members").runs.insert(run, share);
    }

    pub fn let_retire(&mut self, link: Link, life: Tenure) {
        let member = self.by_link.get_mut(&link).expect("only members retire");
        member.runs.entry(life).and_modify(|share| share.is_retiring = true);
    }

    /// One whose end is not yet in the log is stopped once it is.
    pub fn end_retirement(&mut self, io: &mut Io, link: Link, life: Tenure, is_logged: bool) {
        let Some(share) = self.by_link.get_mut(&link).and_then(|member| member.runs.get_mut(&life)) else {
            return;
        };
        share.is_retiring = false;
        let seat = share.seat;
        self.stop_runs(io, |other, share| is_logged && (other, share.seat) == (life, seat));
    }

    pub fn stop_runs(&mut self, io: &mut Io, has_ended: impl Fn(Tenure, &Share) -> bool) {
        for (&link, member) in &mut self.by_link {
            for (run, _) in member.runs.extract_if(.., |&run, share| has_ended(run, share)) {
                io.send(link, Control::Stop(run));
                (self.released_at, member.released_at) = (io.now, io.now);
            }
        }
    }

    /// The leader was itself paused, and has not been listening.
    pub fn forgive(&mut self, pause: Time) {
        for member in self.by_link.values_mut() {
            (member.heard_at, member.status_at) = (member.heard_at + pause, None);
        }
    }

    pub fn is_review_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.reviewed_at + HEARTBEAT / 4;
        if is_due {
            // By the last review, since a leader that was held up has yet to read what has come meanwhile.
            let then = std::mem::replace(&mut self.reviewed_at, now);
            self.doubt(then);
        }
        is_due
    }

    fn doubt(&mut self, then: Time) {
        let others = self.iter().filter(|(link, _)| *link != Link::Own);
        let mut heard = Vec::from_iter(others.map(|(_, member)| member.heard_at));
        heard.sort_unstable();
        // Nine tenths of those but the one in question have been heard since this time.
        let most_since = heard.get(1 + heard.len().saturating_sub(1) / 10).copied().unwrap_or(then);
        for (_, member) in self.by_link.iter_mut().filter(|(link, _)| **link != Link::Own) {
            member.is_doubted |= then >= member.heard_at + member.heartbeat_gap.timeout().max(QUIET)
                && most_since >= member.heard_at + HEARTBEAT;
        }
    }

    /// The members that have been silent for too long. One whose heartbeats have been irregular gets longer, and
    /// so do all if most are silent, as it may then be the leader that doesn't hear. Their connections then come
    /// back one by one, so the last count from when the first did.
    pub fn silent(&mut self, now: Time) -> Vec<Link> {
        let silence = |link: Link, member: &Member| {
            if link == Link::Own { 0 } else { now.saturating_sub(member.heard_at) }
        };
        let mut silences: Vec<Time> = self.iter().map(|(link, member)| silence(link, member)).collect();
        let quartile = silences.len() / 4;
        if *silences.select_nth_unstable(quartile).1 >= LEADER_DOUBT {
            self.deaf_until = now + SILENCE;
        }
        let common = if now < self.deaf_until { LONGEST_SILENCE } else { 4 * silences[quartile] };
        let is_silent = |&(link, member): &(Link, &Member)| {
            silence(link, member)
                >= member.heartbeat_gap.timeout().max(common).clamp(SILENCE, LONGEST_SILENCE)
        };
        self.iter().filter(is_silent).map(|(link, _)| link).collect()
    }

    /// Whether the leader has lately stopped hearing anybody, and has yet to give them up.
    pub fn may_be_cut_off(&self, now: Time) -> bool {
        let others = self.iter().filter(|(link, _)| *link != Link::Own);
        now < self.deaf_until
            && others
                .map(|(_, member)| now.saturating_sub(member.heard_at))
                .min()
                .is_some_and(|silence| (LEADER_DOUBT..LEADER_DOUBT + SILENCE).contains(&silence))
    }

    pub fn hasten_heartbeats(&mut self) {
        self.heartbeat_at = None;
    }

    /// Sends them if they are due, or there is a new standby.
    pub fn send_heartbeats(
        &mut self,
        io: &mut Io,
        heartbeat: Heartbeat,
        for_worker: impl Fn(Link, WorkerId, Heartbeat) -> Heartbeat,
        is_unfit: impl Fn(&Profile) -> bool,
    ) {
        // A spare has a core to lead with. Every worker dials a new standby, so it changes only for a better.
        let others = self.iter().filter(|(link, _)| *link != Link::Own);
        let own = self.get(Link::Own).map(Member::whereabouts);
        let best = others.min_by_key(|&(link, member @ Member { profile, status, runs, .. })| {
            let is_unfit = status.is_leaving || is_unfit(profile);
            (
                is_unfit,
                member.whereabouts().shared_risk(own),
                !runs.is_empty(),
                profile.memory.leading_zeros(),
                self.standby != Some(link),
                profile.contact.id,
            )
        });
        let best = best.map(|(link, _)| link);
        let has_same_gap =
            std::mem::replace(&mut self.output_gap, heartbeat.output_gap) == heartbeat.output_gap;
        if std::mem::replace(&mut self.standby, best) == best
            && has_same_gap
            && self.heartbeat_at.is_some_and(|at| at / HEARTBEAT == io.now / HEARTBEAT)
        {
            return;
        }
        self.heartbeat_at = Some(io.now);
        let standby = self.standby();
        for (link, member) in self.iter() {
            let heartbeat = for_worker(link, member.contact().id, Heartbeat { standby, ..heartbeat });
            io.send(link, Control::Heartbeat(heartbeat));
        }
    }
}
