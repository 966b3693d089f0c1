//! What the listeners have heard of a station, and what may be called a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

use futures_util::future::join_all;
use tokio::time::timeout;

use super::vote::is_mistimed;
use super::{Holder, LONGEST_ROUND};
use crate::assembler::Choice;
use crate::block::{FAR, blocks, common};
use crate::message::Drafts;
use crate::planted::{Bug, planted};
use crate::{BLOCK_TIME, Block, Digest, Doubt, Epoch, LINGER, Reply, Request, Station, World};

/// A hole of fewer blocks is loss on the way, and no silence.
const BRIEF: u64 = 10;

/// One machine's answer.
pub struct Voice {
    pub address: SocketAddr,
    pub drafts: Drafts,
}

/// The answers on the blocks from one on.
pub struct Hearing {
    pub from: Block,
    /// The holders' come first.
    pub voices: Vec<Voice>,
    /// The listeners that did not answer.
    pub absent: Vec<SocketAddr>,
    /// Those of them, and the former listeners that did not answer, that are not lost.
    alive: Vec<SocketAddr>,
    /// The blocks of which each of those that did not answer can have nothing.
    alibis: BTreeMap<SocketAddr, Range<Block>>,
    /// Whether the absent are most of the listeners.
    pub is_outnumbered: bool,
    /// How far other antennas have come, which counts only if no listener knows the time.
    pub borrowed_time: Option<Block>,
    /// None of those that did was running before this block.
    started: Block,
    /// The end of the last draft that was outvoted. Later ones may not have been listed.
    outvoted: Block,
}

impl Hearing {
    pub fn new(from: Block, voices: Vec<Voice>) -> Self {
        let mut hearing = Self {
            from,
            voices,
            absent: Vec::new(),
            alive: Vec::new(),
            alibis: BTreeMap::new(),
            is_outnumbered: false,
            borrowed_time: None,
            started: 0,
            outvoted: 0,
        };
        hearing.drop_outvoted();
        hearing
    }

    /// Drops the drafts that others know to be wrong. A listener that hears no other antenna believes a wrong clock,
    /// and one that has restarted cannot tell which of two senders began first.
    fn drop_outvoted(&mut self) {
        let mistimed = BTreeSet::from_iter(self.drafted().filter(|&block| is_mistimed(self.drafts(), block)));
        let has_seen = self.drafts().any(|drafts| drafts.choice == Some(Choice::Seen));
        for Voice { drafts, .. } in &mut self.voices {
            let has_guessed = has_seen && drafts.choice == Some(Choice::Guessed);
            let is_wrong = |block: &Block| has_guessed || mistimed.contains(block);
            let dropped = drafts.digests.extract_if(.., |block, _| is_wrong(block));
            self.outvoted = dropped.fold(self.outvoted, |end, (block, _)| end.max(block + 1));
            drafts.others.retain(|(block, _)| !is_wrong(block));
        }
    }

    pub fn drafts(&self) -> impl Iterator<Item = &Drafts> + Clone {
        self.voices.iter().map(|voice| &voice.drafts)
    }

    pub fn drafted(&self) -> impl Iterator<Item = Block> {
        self.drafts().flat_map(|drafts| drafts.digests.keys().copied())
    }

    /// The time, if a listener knows it.
    pub fn present(&self) -> Option<Block> {
        self.drafts().filter(|drafts| drafts.over > Some(0)).map(|drafts| drafts.heard).min()
    }

    /// The end of what any listener has heard, unless its time is far from the others'.
    pub fn latest(&self) -> Option<Block> {
        let limit = self.present()? + FAR;
        self.drafts().map(|drafts| drafts.heard).filter(|&heard| heard < limit).max()
    }

    /// No listener that answered will hear more of the blocks before this one. One right clock is enough to hold a
    /// gap back, but not one that keeps far behind both its date and a listener that agrees with its own.
    pub fn over(&self) -> Block {
        let dated = self.drafts().filter(|drafts| !drafts.is_astray).filter_map(|drafts| drafts.over).max();
        let has_say = |drafts: &&Drafts| !drafts.is_astray || drafts.over.map(|over| over + FAR) >= dated;
        let drafted =
            || self.drafts().filter_map(|drafts| Some(drafts.digests.last_key_value()?.0 + 1)).min();
        self.drafts()
            .filter(has_say)
            .filter_map(|drafts| drafts.over)
            .min()
            .or_else(|| drafted().max(self.borrowed_time))
            .unwrap_or(0)
    }

    /// The whole draft of a block that most listeners have, and who has it. Among equals the earlier holder's wins.
    pub fn whole(&self, block: Block) -> Option<(SocketAddr, &Digest)> {
        let wholes = || self.voices.iter().filter_map(|it| Some((it.address, it.drafts.whole(block)?)));
        wholes().rev().max_by_key(|(_, digest)| wholes().filter(|(_, other)| other == digest).count())
    }

    /// Whether all their drafts of a block together leave something of it out.
    pub fn lacks_some(&self, block: Block) -> bool {
        let others = self.drafts().flat_map(|it| &it.others).filter(|it| it.0 == block).map(|it| &it.1);
        let all = self.drafts().filter_map(|it| it.digests.get(&block)).chain(others);
        all.map(|it| it.gaps.clone())
            .reduce(|all, one| common(&all, &one))
            .is_none_or(|gaps| !gaps.is_empty())
    }

    /// The end of the blocks of which nobody who answered has or will have anything, or of an alibi before that.
    pub fn silent_until(&self) -> Block {
        let listed = self.drafted().chain((self.outvoted > 0).then_some(self.outvoted));
        let alibis = self.alibis.values().filter(|it| it.contains(&self.from));
        listed.chain(alibis.map(|it| it.end)).fold(self.over(), Block::min).max(self.from)
    }

    /// The first block after this one of which something was heard.
    pub fn resumes_after(&self, block: Block) -> Option<Block> {
        let is_past = |later: &Block| self.present().is_none_or(|present| *later < present + FAR);
        self.drafted().filter(|&later| later > block).min().filter(is_past)
    }

    fn may_have(&self, listener: &SocketAddr, block: Block) -> bool {
        !self.alibis.get(listener).is_some_and(|alibi| alibi.contains(&block))
    }

    /// A listener that is out of reach but not lost, and without which a block of the last of these epochs gets no gap.
    pub fn expected(&self, history: &[Epoch], block: Block) -> Option<SocketAddr> {
        let is_given_up = |listener: &SocketAddr| {
            let since = absence(history, listener);
            since.iter().chain(history.last()).any(|epoch| epoch.gives_up)
        };
        self.alive
            .iter()
            .copied()
            .filter(|it| self.may_have(it, block))
            .find(|listener| !is_given_up(listener) && !planted(Bug::Vigil))
    }

    /// A listener without which a block must not get a gap, even if it is lost. The block is of the last epoch in
    /// `history`.
    ///
    /// A hole in what the others go on hearing does not wait for one whose process has ended.
    /// A silence does wait, if it began as that listener was lost, if no other was running, or if most
    /// listeners are out of reach.
    pub fn awaited(&self, history: &[Epoch], block: Block) -> Option<SocketAddr> {
        let ends = self.drafted().filter(|&it| it <= block).map(|it| it + 1);
        let silent_from = ends.chain(self.drafts().map(|drafts| drafts.heard_before)).max().unwrap_or(0);
        let was_unattended = block < self.started;
        let is_brief = self.resumes_after(block).is_some_and(|next| next < silent_from + BRIEF);
        if is_brief && !was_unattended || planted(Bug::CutOff) {
            return None;
        }
        self.absent.iter().copied().filter(|it| self.may_have(it, block)).find(|listener| {
            let since = absence(history, listener);
            let Some(lost) = since.first() else { return !history[history.len() - 1].gives_up };
            let began_then =
                (lost.start.saturating_sub(BRIEF).max(1)..=lost.began + BRIEF).contains(&silent_from);
            let is_set_aside =
                |it: &Epoch| it.doubt.is_some() && (silent_from..=block).contains(&it.first_sealed);
            !since.iter().any(|epoch| epoch.gives_up)
                && (self.is_outnumbered || was_unattended || began_then && !since.iter().any(is_set_aside))
        })
    }

    /// The first of the last epochs that have passed over a stretch to a time that no listener has come to. That was
    /// the machines' date, which may be wrong, and the antennas may be off. If those epochs end at `end`, they have
    /// decided nothing, and can be dropped.
    pub fn overshoot(&self, history: &[Epoch], mut end: Block) -> Option<usize> {
        if self.over() + FAR / 2 >= end || self.drafted().any(|block| block >= end) {
            return None;
        }
        let mut first = None;
        for (index, epoch) in history.iter().enumerate().rev() {
            match epoch.doubt {
                _ if epoch.first_sealed < end => break,
                Some(Doubt::Frames) => first = Some(index),
                None if epoch.start == end => {}
                _ => break,
            }
            end = epoch.start;
        }
        first
    }

    /// The epoch that a wrong clock began, if every listener that knows a time is now back at the `date`.
    pub fn false_future(&self, history: &[Epoch], date: Block) -> Option<usize> {
        let times = || self.drafts().filter_map(|drafts| drafts.over).filter(|&over| over > 0);
        let latest = times().max().filter(|_| times().all(|over| over.abs_diff(date) < FAR / 2))?;
        history.iter().position(|it| it.doubt == Some(Doubt::Future) && latest + FAR / 2 < it.first_sealed)
    }
}

/// The last epochs, if they were all begun without a listener.
fn absence<'a>(history: &'a [Epoch], listener: &SocketAddr) -> &'a [Epoch] {
    let last_with = history.iter().rposition(|epoch| !epoch.absent.contains(listener));
    &history[last_with.map_or(0, |index| index + 1)..]
}

impl<W: World> Holder<W> {
    /// Those of the map, and those that were out of reach when it dropped them, if they may have heard this block.
    fn listeners_of(&self, station: Station, history: &[Epoch], block: Block) -> BTreeSet<SocketAddr> {
        let (mut listeners, former) =
            (BTreeSet::from_iter(self.listeners(station)), self.former_listeners(station, block));
        for epoch in history {
            let is_early = block < epoch.began.max(epoch.first_sealed) + BRIEF;
            listeners.extend(epoch.absent.iter().filter(|listener| is_early || former.contains(listener)));
        }
        listeners
    }

    /// Where a job begins that should not wait for the blocks that are being heard about, if that time is over. Those
    /// either wait for a listener, or are a long backlog that no job keeps.
    pub(super) fn later_start(&self, history: &[Epoch], hearing: &Hearing) -> Option<Block> {
        let kept = &self.lock().plan.kept;
        let start = kept.next_start(hearing.from).filter(|&start| start <= hearing.over())?;
        let is_backlog =
            hearing.silent_until() + FAR < start && kept.within(hearing.from..start).next().is_none();
        (is_backlog || hearing.expected(history, hearing.from).is_some()).then_some(start)
    }

    /// Those that a map has dropped, and that may have heard this block.
    fn former_listeners(&self, station: Station, block: Block) -> BTreeSet<SocketAddr> {
        let state = self.lock();
        let dropped = state.plan.dropped.get(&station).into_iter().flatten();
        dropped.filter(|&(_, &date)| block < date + blocks(LINGER)).map(|(&listener, _)| listener).collect()
    }

    /// Adds the answers of all who may have frames and have not been heard: present and former listeners, and lately
    /// replaced holders.
    /// A listener that knew no time is asked again, since it answered without waiting.
    pub(super) async fn hear_all(&self, station: Station, history: &[Epoch], hearing: &mut Hearing) {
        let (from, listeners) = (hearing.from, self.listeners_of(station, history, hearing.from));
        let lately = history.windows(2).rev().take_while(|pair| from < pair[1].began + FAR);
        let (former, mut missed) = (self.former_listeners(station, from), Vec::new());
        let mut asked =
            BTreeSet::from_iter(lately.flat_map(|pair| pair[0].addresses()).chain(&listeners | &former));
        for Voice { address, drafts } in &hearing.voices {
            if drafts.over.is_some() || !listeners.contains(address) {
                asked.remove(address);
            }
        }
        asked.retain(|_| !planted(Bug::AskHolders) && !planted(Bug::AskAll) && !planted(Bug::AllClocks));
        let ask = async |address| {
            let request = Request::Drafts { station, term: None, from, until: from };
            let reply = match self.is_silent(address) {
                false => self.ask_listener(station, address, request).await.ok(),
                true if listeners.contains(&address) => None,
                // No gap waits for a former holder, which may have come back since it was last probed.
                true => timeout(BLOCK_TIME, self.ask(address, request)).await.ok().and_then(Result::ok),
            };
            (address, reply)
        };
        for (address, reply) in join_all(asked.into_iter().map(ask)).await {
            match (reply, hearing.voices.iter_mut().find(|voice| voice.address == address)) {
                (Some(Reply::Drafts(drafts)), Some(voice)) => voice.drafts = drafts,
                (Some(Reply::Drafts(drafts)), None) => hearing.voices.push(Voice { address, drafts }),
                _ => missed.push(address),
            }
        }
        hearing.drop_outvoted();
        let listening = hearing.voices.iter().filter(|voice| listeners.contains(&voice.address));
        // One that has heard nothing has only its date to go by, which may be slow.
        let now = hearing.present().or(hearing.drafts().map(|it| it.started + it.uptime).max()).unwrap_or(0);
        let started = |it: &Drafts| match it.over {
            Some(1..) => it.started,
            _ => it.started.max(now.saturating_sub(it.uptime)),
        };
        hearing.started = listening.map(|voice| started(&voice.drafts)).min().unwrap_or(0);
        hearing.borrowed_time = self.lock().borrowed_time;
        // With no listener to tell the time, no block would ever be awaited, and so none given up.
        if listeners.iter().all(|it| missed.contains(it)) {
            let own = self.lock().shelves.values().filter_map(|it| it.over.filter(|&over| over > 0)).min();
            hearing.borrowed_time = hearing.borrowed_time.or(own.map(|over| over.min(self.world.date())));
        }
        hearing.absent = missed.iter().copied().filter(|it| listeners.contains(it)).collect();
        missed.retain(|it| listeners.contains(it) || former.contains(it));
        if (from..hearing.over().min(from + LONGEST_ROUND)).any(|block| hearing.lacks_some(block)) {
            let alibi = async |&listener: &SocketAddr| Some((listener, self.alibi(station, listener).await?));
            hearing.alibis = join_all(missed.iter().map(alibi)).await.into_iter().flatten().collect();
        }
        missed.retain(|&it| !self.is_lost(it));
        hearing.alive = missed;
        hearing.is_outnumbered = 2 * hearing.absent.len() > listeners.len();
    }
}
