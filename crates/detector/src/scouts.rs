//! The first lap: small probes that look for a cycle soon after a process blocks.
//!
//! Every artificial deadlock has a *root*: a write-blocked process with another output, or one that writes a
//! feedback channel. A root scouts just after it blocks, and then twice a second. The processes that its scout
//! meets scout when they next block, so the wait that closes the cycle is noticed at once.
//!
//! Scouts only make detection quick, and are dropped when the allowance is spent. A root that stays blocked also
//! sends an inquiry, which is never dropped.

use kahn_protocol::time::{MILLISECOND, NEVER, Time};

use crate::alarms::{Alarms, shared_time};
use crate::context::{Context, Marks};
use crate::limits::*;
use crate::message::{Anchor, Asker, Body, Inquiry, Mode, Probe, Scout};
use crate::view::{Blocked, Local, Peer, Waits};

/// What has been done about one wait of a process.
#[derive(Clone, Copy, Default)]
struct Search {
    wait_number: u32,
    /// When a scout last left or passed it.
    scouted_at: Option<Time>,
    inquiry: RootInquiry,
}

#[derive(Clone, Copy, Default)]
enum RootInquiry {
    #[default]
    NotSent,
    UnderWay,
    Answered(Time),
}

pub(crate) struct Scouts {
    searches: Vec<Search>,
    pub alarms: Alarms,
}

impl Scouts {
    pub fn new(processes: usize) -> Self {
        Self { searches: vec![Search::default(); processes], alarms: Alarms::new(processes) }
    }

    #[inline]
    pub fn note_wait(&mut self, process: Local, blocked: &Blocked, marks: &Marks) {
        self.alarms.set(process, first_scout(blocked, marks));
    }

    /// Treats every wait as one that nothing has been done about.
    pub fn restart(&mut self, now: Time) {
        self.searches.fill(Search::default());
        (0..self.searches.len() as Local).for_each(|process| self.alarms.set(process, now));
    }

    fn search(&mut self, process: Local, blocked: &Blocked) -> &mut Search {
        let search = &mut self.searches[process as usize];
        if search.wait_number != blocked.number {
            *search = Search { wait_number: blocked.number, ..Search::default() };
        }
        search
    }

    /// Sends whatever is due from a process, and sets its next alarm.
    pub fn wake(&mut self, cx: &mut Context<impl Waits>, process: Local) {
        let Some(blocked) = cx.blocked(process).filter(|blocked| blocked.on_cycle) else { return };
        let search = self.search(process, &blocked);
        if inquiry_due(&blocked, search) <= cx.now {
            search.inquiry = RootInquiry::UnderWay;
            let asker = Asker::Root(process, blocked.number);
            Inquiry::send(cx, process, asker, Mode::Root, 0);
        }
        if scout_due(&blocked, search, cx.marks(process)) <= cx.now {
            search.scouted_at = Some(cx.now);
            self.launch(cx, process, &blocked);
        }
        let search = *self.search(process, &blocked);
        // Without an allowance, waking up only to find that there is none would be most of the cost.
        let may_scout = search.scouted_at.is_none() || cx.allowance.is_left();
        let scout = if may_scout { scout_due(&blocked, &search, cx.marks(process)) } else { NEVER };
        self.alarms.set(process, scout.min(inquiry_due(&blocked, &search)));
    }

    pub fn take_answer(&mut self, now: Time, root: Local, wait_number: u32) {
        let search = &mut self.searches[root as usize];
        if search.wait_number == wait_number {
            search.inquiry = RootInquiry::Answered(now);
            self.alarms.set(root, shared_time(now, SLOW_PERIOD));
        }
    }

    fn launch(&mut self, cx: &mut Context<impl Waits>, process: Local, blocked: &Blocked) {
        let mut scout = Scout::new(cx.id(process), cx.address(process), SCOUT_RANGE);
        let (now, is_allowed) = (cx.now, cx.allowance.is_left());
        let marks = cx.marks(process);
        if !is_allowed {
            if blocked.is_root && marks.free_scouts > 0 {
                marks.free_scouts -= 1;
            } else if blocked.is_root || !std::mem::take(&mut marks.has_gift) {
                return;
            }
        }
        // Only a root renews an alert or makes gifts, so both die out when no root is blocked.
        let alert_for = if blocked.is_root { ALERT_FOR } else { marks.alert_until.saturating_sub(now) };
        scout.alert_for = (alert_for / MILLISECOND) as u16;
        scout.gifts = if blocked.is_root && !is_allowed { FREE_SCOUT_REACH } else { 0 };
        self.follow(cx, process, scout);
    }

    /// Follows waits from a process for as long as they stay in this shard.
    pub fn follow(&mut self, cx: &mut Context<impl Waits>, mut process: Local, mut scout: Scout) {
        loop {
            cx.allowance.spend_step();
            let (now, id, address) = (cx.now, cx.id(process), cx.address(process));
            let blocked = cx.blocked(process);
            let marks = cx.marks(process);
            marks.alert_until = marks.alert_until.max(now + Time::from(scout.alert_for) * MILLISECOND);
            if scout.gifts > 0 {
                scout.gifts -= 1;
                marks.has_gift = true;
            }
            // No cycle of waits crosses a bridge, and one beyond it has roots of its own.
            let Some(blocked) = blocked.filter(|blocked| blocked.on_cycle) else { return };
            let is_back = |anchor: &Anchor| anchor.process == id && anchor.lap.length > 0;
            if let Some(Anchor { lap, least: (_, least), .. }) =
                [scout.origin, scout.moving].into_iter().find(is_back)
            {
                return cx.post.send(least.slot, Body::Prove(least.index, lap));
            }
            if scout.range == 0 && !cx.allowance.is_left() {
                return;
            }
            if scout.moving.lap.length == scout.span {
                (scout.moving, scout.span) = (Anchor::new(id, address), 2 * scout.span);
            }
            self.search(process, &blocked).scouted_at = Some(now);
            scout.range = scout.range.saturating_sub(1);
            scout.origin.add(id, address, blocked.number);
            scout.moving.add(id, address, blocked.number);
            match blocked.peer {
                Peer::Here(next) => process = next,
                Peer::There(slot) => return cx.cross(slot, &blocked, Probe::Scout(scout)),
            }
        }
    }
}

#[inline]
fn first_scout(blocked: &Blocked, marks: &Marks) -> Time {
    match blocked.since {
        _ if !blocked.on_cycle => NEVER,
        since if since < marks.eager_until => since + EAGER_DELAY,
        since if since < marks.alert_until || blocked.is_root => since + SCOUT_DELAY,
        _ => NEVER,
    }
}

fn scout_due(blocked: &Blocked, search: &Search, marks: &Marks) -> Time {
    match search.scouted_at {
        None => first_scout(blocked, marks),
        Some(at) if blocked.is_root => shared_time(at, PERIOD),
        Some(_) => NEVER,
    }
}

fn inquiry_due(blocked: &Blocked, search: &Search) -> Time {
    match search.inquiry {
        RootInquiry::NotSent if blocked.is_root => shared_time(blocked.since, SLOW_PERIOD),
        RootInquiry::Answered(at) => shared_time(at, SLOW_PERIOD),
        RootInquiry::NotSent | RootInquiry::UnderWay => NEVER,
    }
}
