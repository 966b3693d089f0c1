//! The blocks of which a listener that is out of reach can have nothing, so that no gap in them waits for it.

use std::io::{self, ErrorKind::ConnectionRefused};
use std::net::SocketAddr;
use std::ops::Range;

use anyhow::Result;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::Holder;
use super::hearing::{BRIEF, Hearing, Voice, absence};
use super::vigil::{FORGET_AFTER, LOOK_EVERY, LOST_AFTER};
use crate::world::SILENCE;
use crate::{BLOCK_TIME, Block, Epoch, Reply, Request, Station, World, blocks};

/// A spell in which an address has refused every call, so that no process has been there.
pub struct Vacancy {
    time: Range<Instant>,
    /// The first block that had not begun when it did.
    from: Block,
    wanted_at: Instant,
}

pub fn is_refusal(reply: &Result<Reply>) -> bool {
    reply.as_ref().err().and_then(|it| it.downcast_ref()).map(io::Error::kind) == Some(ConnectionRefused)
}

impl Hearing {
    /// A block since which none of those who answer has heard anything, if a listener had agreed for a second before it
    /// went. It has if it was not absent then, since every listener is asked before a gap.
    fn silence_reported_by(&self, history: &[Epoch], listener: SocketAddr) -> Option<Block> {
        let (last, earlier) = history.split_last()?;
        // An epoch that is being begun has yet to name the absent.
        let since = absence(if last.absent.contains(&listener) { history } else { earlier }, &listener);
        let went = since.first().map_or(self.from, |epoch| epoch.start);
        let start = went.checked_sub(BRIEF)?;
        let first = history.iter().rposition(|epoch| epoch.start <= start)?;
        let epochs = || history[first..].iter().take_while(|epoch| epoch.start < went);
        // A holder was given all that any listener had.
        let is_witness = |it: &Voice| {
            it.drafts.started <= start && epochs().all(|epoch| epoch.addresses().contains(&it.address))
        };
        let is_reported = epochs().all(|epoch| epoch.doubt.is_none() && !epoch.absent.contains(&listener))
            && self.drafts().all(|drafts| drafts.heard_before <= start)
            && self.voices.iter().any(is_witness);
        is_reported.then_some(start)
    }
}

impl<W: World> Holder<W> {
    /// It has one for a silence that it had reported itself, and for the time since its process ended.
    pub(super) async fn alibis(
        &self,
        (station, listener): (Station, SocketAddr),
        history: &[Epoch],
        hearing: &Hearing,
    ) -> Vec<Range<Block>> {
        let gone_from = self.lock().vacancies.get_mut(&listener).and_then(|it| {
            it.wanted_at = Instant::now();
            let heard_then = hearing.latest()?.saturating_sub(blocks(it.time.start.elapsed()));
            (it.time.end.elapsed() <= LOOK_EVERY).then_some(it.from.max(heard_then + 1))
        });
        let silent_from = hearing.silence_reported_by(history, listener);
        if gone_from.or(silent_from).is_none() {
            return Vec::new();
        }
        // One that is only cut off goes on reporting, in the log.
        let Ok(Ok(sign)) = timeout(SILENCE, self.world.last_sign(listener)).await else { return Vec::new() };
        let signed = sign.silences.get(&station).cloned().unwrap_or_default();
        let reported_to =
            if signed.end + blocks(LOST_AFTER) < hearing.over() { Block::MAX } else { signed.end };
        // It alone may have heard the first frames of an antenna that is back.
        let end = hearing.drafted().map(|block| block.saturating_sub(BRIEF)).fold(reported_to, Block::min);
        let alibis =
            silent_from.map(|start| start..end).into_iter().chain(gone_from.map(|start| start..Block::MAX));
        alibis.filter(|alibi| signed.start <= alibi.start).collect()
    }

    /// A machine that fell silent first may be behind a firewall that refuses new connections.
    pub(super) fn note_refusal(&self, at: SocketAddr) {
        let (date, now, mut state) = (self.world.date(), Instant::now(), self.lock());
        if !state.silent.contains_key(&at) {
            let from = state.shelves.values().map(|shelf| shelf.heard()).fold(date, Block::max) + 1;
            state.vacancies.entry(at).or_insert(Vacancy { time: now..now, from, wanted_at: now });
        }
    }

    /// A worker must not be able to start, draft a block and end again between two calls.
    pub(super) async fn watch_vacancies(&self) {
        loop {
            sleep(BLOCK_TIME).await;
            let (asked, addresses) = (Instant::now(), Vec::from_iter(self.lock().vacancies.keys().copied()));
            let knock = async |address| {
                let reply = timeout(LOOK_EVERY, self.world.call(address, Request::Hello)).await;
                let vacancies = &mut self.lock().vacancies;
                let lasts = |it: &Vacancy| {
                    it.time.end.elapsed() <= LOOK_EVERY && it.wanted_at.elapsed() < FORGET_AFTER
                };
                if let Some(it) = vacancies.remove(&address).filter(lasts)
                    && reply.is_ok_and(|reply| is_refusal(&reply))
                {
                    vacancies.insert(address, Vacancy { time: it.time.start..asked, ..it });
                }
            };
            join_all(addresses.into_iter().map(knock)).await;
        }
    }
}
