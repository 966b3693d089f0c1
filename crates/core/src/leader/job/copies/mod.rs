//! Moving a seat by a *copy*, which replays on its next worker while the logged life goes on.
//!
//! 1. The seat's keeper *pins* its floor. So the seat releases no more input, and its writers keep all that the copy needs.
//! 2. The copy is planned and restored from that floor, as a new life would be. Its news waits here.
//! 3. It follows the logged life, which is asked again and again how far it has come.
//! 4. Once it is level, it is logged as the seat's [next life](super::seats), and its news is taken.
//!
//! Until then nothing rests on it, so it is dropped at any doubt: for a `set`, a `stop`, an ending, or a lack of tokens or
//! memory. A new leader drops them all.
//!
//! The design is explained in `journal/decisions/a-copy-of-a-late-seat.md`.

mod race;

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::Graph;
use kahn_protocol::control::{Control, News};
use kahn_protocol::directive::{Directive, Notice, Reached};
use kahn_protocol::floors::{FloorId, Outline};
use kahn_protocol::ledger::{self, Cause, EventKind, Reason, RunChange};
use kahn_protocol::limits::OLDEST_FLOOR;
use kahn_protocol::lives::{Epoch, Life, Seat, Tenure};
use kahn_protocol::plan::Contact;
use kahn_protocol::planted::Planted;
use kahn_protocol::time::{MILLISECOND, Time};

use self::race::{Race, Verdict};
use super::floors::Whole;
use super::placement::Placement;
use super::roster::{Post, Roster};
use super::run::Run;
use super::seats::{Parts, plan_lives};
use super::state::{Job, State};
use crate::io::Link;
use crate::leader::beside::Pending;
use crate::leader::members::Share;
use crate::leader::scope::Scope;

/// How often the two are compared.
const FOLLOW_GAP: Time = 50 * MILLISECOND;
/// Its writers' floors wait for the pinned one, and must not get so old that they are given up.
const LONGEST_COPY: Time = OLDEST_FLOOR / 2;
/// Every seat must hear of a takeover. So those of a large run go together, this far apart for each seat.
const TAKEOVER_GAP: Time = MILLISECOND;
const UNKEPT: &str = "its floors were no longer kept";

#[derive(Default)]
pub(super) struct Copies {
    by_seat: BTreeMap<Seat, Copy>,
    /// The last number that this leader has drawn.
    drawn: Epoch,
    /// The seats that have a sink which may write outside the store.
    forbidden: BTreeSet<Seat>,
    /// The members' count of changes, when it last looked for copies that are not its own.
    seen: Option<u64>,
    /// No copy takes over before this time, unless its seat is lost.
    next_takeovers: Time,
}

struct Copy {
    /// Its own, and the logged life's.
    post: Post,
    logged: Post,
    host: Contact,
    cause: Cause,
    began: Time,
    /// As [`course`] was then.
    course: [usize; 2],
    keeper: (Link, Contact),
    /// Each has its outline once it is pinned.
    floors: BTreeMap<FloorId, Option<Outline>>,
    stage: Stage,
    race: Race,
    news: Vec<(u64, News)>,
    due_at: Time,
}

enum Stage {
    Pinning,
    Planning(Pending<Result<Parts, String>>),
    Restoring,
    Following,
    /// Its life is on its way into the log.
    Seated,
}

/// Counts what a plan would have to know of: the changes of settings, and the seat's sinks that have ended.
fn course(job: &ledger::Job, roster: &Roster, seat: Seat) -> [usize; 2] {
    let ended = job.sinks_by_process().filter(|(_, sink)| sink.ending.is_some());
    [job.settings.len(), ended.filter(|(sink, _)| roster.index_of(*sink) as Seat == seat).count()]
}

impl Copies {
    /// The seats that have one, each with its worker.
    pub fn hosts(&self) -> impl Iterator<Item = (Seat, Contact)> {
        self.by_seat.iter().map(|(&seat, copy)| (seat, copy.host))
    }

    pub fn has(&self, seat: Seat) -> bool {
        self.by_seat.contains_key(&seat)
    }

    /// Returns whether some copy wants that floor pinned.
    pub fn take_pinned(&mut self, link: Link, id: FloorId, outline: Option<Outline>) -> bool {
        let copy = self.by_seat.get_mut(&id.slot.worker).filter(|copy| copy.keeper.0 == link);
        copy.and_then(|copy| copy.floors.get_mut(&id)).map(|known| *known = outline).is_some()
    }

    /// Takes the logged life's answer to [`Directive::ReportReach`].
    pub fn note_reached(&mut self, seat: Seat, reached: Reached) {
        if let Some(Copy { race, .. }) = self.by_seat.get_mut(&seat) {
            race.unanswered = race.unanswered.saturating_sub(1);
            race.reached.insert(reached.thread, reached);
        }
    }

    /// Tells those that run what the logged lives have been told of each other.
    pub fn tell_lives(&self, scope: &mut Scope, lives: &Directive) {
        let running = self.by_seat.values().filter(|copy| matches!(copy.stage, Stage::Following));
        running.for_each(|copy| copy.tell(scope, lives.clone()));
    }

    pub fn drop(&mut self, scope: &mut Scope, roster: &Roster, seat: Seat, why: &str) {
        let Some(copy) = self.by_seat.remove(&seat).filter(|it| !matches!(it.stage, Stage::Seated)) else {
            return;
        };
        scope.io.send(copy.keeper.0, Control::Unpin(copy.floors.into_keys().collect()));
        stop(scope, (seat, copy.post.life), [copy.host, roster.worker(seat)], why);
    }

    /// Ends the copies of earlier leaders, and of workers that have been away. The log has every takeover by an earlier
    /// leader, and no later one has a copy with a number that is in it.
    fn stop_strays(&mut self, scope: &mut Scope, roster: &Roster) {
        if self.seen.replace(scope.members.changes) == Some(scope.members.changes) {
            return;
        }
        let mut strays = vec![];
        for (link, member) in scope.members.iter() {
            for (&Tenure { life, .. }, share) in member.runs.iter().filter(|(id, _)| id.run == scope.run) {
                let is_own = self
                    .by_seat
                    .get(&share.seat)
                    .is_some_and(|it| (it.post.link, it.post.life) == (link, life));
                let is_copy = life > scope.job.lives.of(share.seat) && Some(life) <= scope.job.last_copy;
                strays.extend((is_copy && !is_own).then_some((share.seat, life, member.contact())));
            }
        }
        for (seat, life, host) in strays {
            stop(scope, (seat, life), [host, roster.worker(seat)], "it had lost its leader");
        }
    }
}

/// Ends a copy, if it has had its plan. The seat's worker replaces it.
fn stop(scope: &mut Scope, (seat, life): (Seat, Epoch), [host, worker]: [Contact; 2], why: &str) {
    let tenure = Tenure { run: scope.run, life };
    tracing::info!("the copy of seat {seat} of {} on {} is dropped: {why}", scope.name, host.address);
    if scope.members.find(host.id).is_some_and(|(_, member)| member.runs.contains_key(&tenure)) {
        scope.members.stop_runs(scope.io, |other, _| other == tenure);
        scope.record(EventKind::Move {
            replaced: [(host.address.to_string(), worker.address.to_string())].into(),
            paused_ms: 0.0,
            cause: Reason::CopyDropped
                .saying(format!("a second copy on worker {} was dropped, since {why}", host.address)),
        });
    }
}

impl Copy {
    fn tell(&self, scope: &mut Scope, directive: Directive) {
        scope.io.send(
            self.post.link,
            Control::Direct(Tenure { run: scope.run, life: self.post.life }, directive),
        );
    }

    /// The pinned floors, once they all are, or why no life could start from them now.
    fn whole(
        &self,
        scope: &Scope,
        graph: &Graph,
        roster: &Roster,
        seat: Seat,
    ) -> Option<Result<Whole, String>> {
        let outlines = self.floors.iter().map(|(&id, outline)| Some((id, outline.as_ref()?)));
        let (outlines, processes) = (outlines.collect::<Option<_>>()?, roster.processes_of(seat).len());
        let whole = Whole::pinned(scope, graph, outlines, self.keeper.1, processes);
        Some(whole.map_err(|flaw| format!("its floors were of no use: {}", flaw.describe(graph))))
    }

    /// Why it could never take over, as far as it alone tells.
    fn obstacle(&self, scope: &Scope, run: &Run, seat: Seat) -> Option<&'static str> {
        let (link, keeper) = self.keeper;
        let is_kept = run.keepers.as_ref().and_then(|it| it.keeper_of(seat, self.logged.life))
            == Some(keeper)
            && scope
                .members
                .get(link)
                .is_some_and(|it| self.floors.keys().all(|id| it.floors.contains_key(id)));
        if scope.members.get(self.post.link).is_none_or(|host| host.status.is_leaving) {
            Some("its worker had gone")
        } else if !is_kept {
            Some(UNKEPT)
        } else if self.course != course(scope.job, &run.roster, seat) && !Planted::CopyOutlastsSet.is_on() {
            Some("the job had changed")
        } else {
            None
        }
    }

    /// Has it planned, and sends it the plan.
    fn prepare(
        &mut self,
        scope: &mut Scope,
        placement: &Placement,
        roster: &mut Roster,
        seat: Seat,
    ) -> Result<(), String> {
        let (graph, life) = (placement.graph(), self.post.life);
        if matches!(&self.stage, Stage::Planning(plans) if !plans.is_ready() || scope.job.last_copy < Some(life))
        {
            return Ok(());
        }
        let Some(whole) = self.whole(scope, graph, roster, seat).transpose()? else { return Ok(()) };
        let Stage::Planning(plans) = &self.stage else {
            let mut workers = roster.layout.workers.clone();
            workers[seat as usize] = self.host;
            self.stage =
                Stage::Planning(plan_lives(scope, placement, (roster, &workers), &[seat], &whole.pieces));
            return self.prepare(scope, placement, roster, seat);
        };
        let mut parts = plans.take().expect("they are ready")?;
        roster.note_windows(graph, &parts);
        let (_, reserved, mut plan) = parts.swap_remove(seat as usize);
        whole.restore_in(&mut plan);
        plan.make_copy(Life { number: life, worker: self.host, took_over: None });
        scope.members.add_run(self.post.link, plan.tenure(), Share { seat, reserved, ..Share::default() });
        scope.io.send(self.post.link, Control::Prepare(Box::new(plan)));
        self.stage = Stage::Restoring;
        Ok(())
    }

    /// Asks the logged life how far it has come, unless it owes an answer, and has the copy go so far.
    fn follow(&mut self, scope: &mut Scope, roster: &Roster, seat: Seat) {
        if self.race.unanswered == 0 {
            self.race.unanswered = roster.shards_of(seat).count();
            roster.tell(scope.io, seat, Directive::ReportReach);
        }
        if matches!(self.stage, Stage::Following) {
            self.tell(scope, Directive::Follow(self.race.reached.values().cloned().collect()));
        }
    }
}

impl Job {
    /// Starts a copy of a seat that may move, unless it may have none or its keeper has no floor. Returns whether it has.
    pub(super) fn begin_copy(&mut self, scope: &mut Scope, seat: Seat, host: Contact, cause: &Cause) -> bool {
        let State::Placed(run) = &mut self.state else { return false };
        let (copies, logged) = (&mut run.copies, run.roster.posts[&seat]);
        let floors = run
            .roster
            .shards_of(seat)
            .map(|&slot| (FloorId { run: scope.run, slot, life: logged.life }, None));
        let floors = BTreeMap::from_iter(floors);
        let keeper = run
            .keepers
            .as_ref()
            .and_then(|keepers| scope.members.find(keepers.keeper_of(seat, logged.life)?.id));
        let keeper = keeper.filter(|(_, keeper)| floors.keys().all(|id| keeper.floors.contains_key(id)));
        let Some(((keeper_link, keeper), link)) = keeper.zip(scope.members.link_of(host.id)) else {
            return false;
        };
        if !scope.own.makes_copies || copies.forbidden.contains(&seat) {
            return false;
        }
        // Each life that is on its way into the log will take the next number.
        let last = scope.job.lives.epoch().max(scope.job.last_copy.unwrap_or(0)).max(copies.drawn);
        copies.drawn = last + run.seats.unlogged() as Epoch + 1;
        let copy = Copy {
            post: Post { link, life: copies.drawn, is_briefed: false },
            logged,
            host,
            cause: cause.clone(),
            began: scope.io.now,
            course: course(scope.job, &run.roster, seat),
            keeper: (keeper_link, keeper.contact()),
            floors,
            stage: Stage::Pinning,
            race: Race::default(),
            news: vec![],
            due_at: 0,
        };
        tracing::info!("seat {seat} of {} gets a copy on {}", scope.name, host.address);
        scope.io.send(keeper_link, Control::Pin(copy.floors.keys().copied().collect()));
        scope.commit(RunChange::Copy(copies.drawn));
        scope.commits.is_urgent = true;
        copies.by_seat.insert(seat, copy);
        run.handovers.remove(&seat);
        true
    }

    /// Takes news if it is a copy's, and otherwise returns it.
    pub(super) fn take_copys_news(
        &mut self,
        scope: &mut Scope,
        link: Link,
        number: u64,
        news: News,
    ) -> Option<News> {
        let (State::Placed(run), life) = (&mut self.state, Tenure::of_news(scope.run, number).life) else {
            return Some(news);
        };
        let Some((&seat, copy)) =
            run.copies.by_seat.iter_mut().find(|(_, it)| (it.post.link, it.post.life) == (link, life))
        else {
            return Some(news);
        };
        let why = match (&news, &mut copy.stage) {
            (News::Notice(Notice::Trails(trail)), _) => {
                copy.race.note(*trail);
                return None;
            }
            (_, Stage::Seated) => None,
            (News::Ready, stage) => {
                *stage = Stage::Following;
                copy.due_at = 0;
                let post = copy.post;
                run.brief_copy(scope, seat, post);
                None
            }
            (News::Notice(Notice::MustNotCopy), _) => {
                let (host, cause, tenure) = (copy.host, copy.cause.clone(), Tenure { run: scope.run, life });
                run.copies.forbidden.insert(seat);
                // It has run nothing, so it gets no event.
                scope.members.stop_runs(scope.io, |other, _| other == tenure);
                run.copies.drop(scope, &run.roster, seat, "it has a sink that may write outside the store");
                self.move_seat(scope, seat, host, cause);
                return None;
            }
            // It has written other bytes than are saved.
            (News::Notice(Notice::Diverged(_)), _) => {
                let outcome = run.take_news(scope, self.placement.as_ref()?, seat, news);
                self.take_outcome(scope, outcome);
                return None;
            }
            (news, _) => failure(news),
        };
        match why {
            Some(why) => run.copies.drop(scope, &run.roster, seat, &why),
            None => run.copies.by_seat.get_mut(&seat)?.news.push((number, news)),
        }
        None
    }

    pub(super) fn advance_copies(&mut self, scope: &mut Scope) {
        let State::Placed(run) = &mut self.state else { return };
        run.copies.stop_strays(scope, &run.roster);
        let may_take_over = scope.io.now >= run.copies.next_takeovers;
        for seat in Vec::from_iter(run.copies.by_seat.keys().copied()) {
            match self.advance_copy(scope, seat) {
                Verdict::Wait => {}
                Verdict::TakeOver(why) => {
                    if may_take_over && self.take_over(scope, seat, true) {
                        tracing::info!("the copy of seat {seat} of {} has taken over: {why}", scope.name);
                    }
                }
                Verdict::Drop(why) => self.drop_copy(scope, seat, &why),
            }
        }
    }

    fn drop_copy(&mut self, scope: &mut Scope, seat: Seat, why: &str) {
        if let State::Placed(run) = &mut self.state {
            run.copies.drop(scope, &run.roster, seat, why);
        }
    }

    fn obstacle(&self, scope: &Scope, seat: Seat) -> Option<&'static str> {
        let is_free = self.is_free_to_go(scope, seat) || Planted::CopyOutlastsSet.is_on();
        let run = self.placed()?;
        run.copies.by_seat[&seat]
            .obstacle(scope, run, seat)
            .or((!is_free).then_some("the seat could no longer move"))
    }

    fn advance_copy(&mut self, scope: &mut Scope, seat: Seat) -> Verdict {
        let Some(copy) = self.placed().and_then(|run| run.copies.by_seat.get(&seat)) else {
            return Verdict::Wait;
        };
        let (now, is_seated) = (scope.io.now, matches!(copy.stage, Stage::Seated));
        let is_due = !is_seated && (now >= copy.due_at || scope.members.get(copy.post.link).is_none());
        if let Some(why) = is_due.then(|| self.obstacle(scope, seat)).flatten() {
            return Verdict::Drop(why.into());
        }
        let (State::Placed(run), Some(placement)) = (&mut self.state, &self.placement) else {
            return Verdict::Wait;
        };
        // A worker's next guest is planned with the memory that the last one leaves.
        let host = run.copies.by_seat[&seat].host;
        let must_queue =
            run.copies.by_seat.iter().any(|(&other, it)| {
                other != seat && it.host == host && matches!(it.stage, Stage::Planning(_))
            });
        let copy = run.copies.by_seat.get_mut(&seat).expect("it was just there");
        if is_due {
            copy.due_at = now + FOLLOW_GAP;
            copy.follow(scope, &run.roster, seat);
        }
        match copy.stage {
            Stage::Seated if scope.job.lives.of(seat) == copy.post.life => {
                let Copy { post, news, .. } = run.copies.by_seat.remove(&seat).expect("it was just there");
                news.into_iter().for_each(|(number, news)| self.take_news(scope, post.link, number, news));
                Verdict::Wait
            }
            Stage::Seated => Verdict::Wait,
            Stage::Following if now >= copy.began + LONGEST_COPY => Verdict::TakeOver("its time is up"),
            Stage::Following => copy.race.judge(now, run.roster.shards_of(seat).count()),
            _ if now >= copy.began + LONGEST_COPY => Verdict::Drop("it took too long to start".into()),
            Stage::Pinning | Stage::Planning(_) if !must_queue => copy
                .prepare(scope, placement, &mut run.roster, seat)
                .map_or_else(Verdict::Drop, |()| Verdict::Wait),
            _ => Verdict::Wait,
        }
    }

    /// Logs a seat's copy as its next life, whether or not it is level, if it has one that runs. Returns whether it had.
    /// Unless that `is_a_move`, the job pauses for it.
    pub(super) fn take_over(&mut self, scope: &mut Scope, seat: Seat, is_a_move: bool) -> bool {
        let Some((run, placement)) = self.placed().zip(self.placement.as_ref()) else { return false };
        let Some(copy @ Copy { stage: Stage::Following, .. }) = run.copies.by_seat.get(&seat) else {
            return false;
        };
        let whole = match self.obstacle(scope, seat) {
            // Floors are checked against the log, which must first have a checkpoint that frees input.
            None if run.frontier.is_freeing => return false,
            None => copy.whole(scope, placement.graph(), &run.roster, seat).unwrap_or(Err(UNKEPT.into())),
            Some(why) => Err(why.into()),
        };
        let (post, host, cause) = (copy.post, copy.host, is_a_move.then(|| copy.cause.clone()));
        let State::Placed(run) = &mut self.state else { return false };
        match whole {
            Ok(whole) => run.frontier.keep_input(&whole.fed),
            Err(why) => {
                run.copies.drop(scope, &run.roster, seat, &why);
                return false;
            }
        }
        let mut copy = run.copies.by_seat.remove(&seat).expect("it was just there");
        self.give_seat(scope, seat, (host, Some(post)), cause);
        if let State::Placed(run) = &mut self.state {
            copy.stage = Stage::Seated;
            run.copies.next_takeovers = scope.io.now + run.roster.posts.len() as Time * TAKEOVER_GAP;
            run.copies.by_seat.insert(seat, copy);
        }
        true
    }

    /// Returns whether a pinned floor should stay so. One of a life that is over does, as if it were sealed.
    pub fn take_pinned(&mut self, scope: &Scope, link: Link, id: FloorId, outline: Option<Outline>) -> bool {
        let seat = id.slot.worker;
        id.life < scope.job.lives.of(seat)
            || matches!(&mut self.state, State::Placed(run) if run.seats.is_vacant(seat))
            || if let State::Placed(run) = &mut self.state {
                run.copies.take_pinned(link, id, outline)
            } else {
                false
            }
    }
}

/// Why a copy with this news cannot go on. The logged life may not share its fate, and will say so itself if it does.
fn failure(news: &News) -> Option<String> {
    Some(match news {
        News::NoRoom | News::Notice(Notice::OutOfMemory | Notice::Outgrown(..)) => {
            "its worker was short of memory".into()
        }
        News::FloorsLost(why) => format!("its floors could not be restored: {why}"),
        News::PeerLost(..) => "its worker could not reach another".into(),
        News::Hung(_) => "one of its processes did not return".into(),
        News::Notice(Notice::Unfed | Notice::TokensGone(_)) => "kept tokens had been dropped".into(),
        News::Notice(Notice::Failed(_, why) | Notice::FailedForNow(_, why) | Notice::DiskLost(why)) => {
            format!("it failed: {why}")
        }
        _ => return None,
    })
}
