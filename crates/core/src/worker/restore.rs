//! Reading a worker's pieces of a checkpoint, a few at a time.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail};
use kahn_protocol::budget::{Budget, Staged};
use kahn_protocol::checkpoint::{Piece, PieceEntry};
use kahn_protocol::ledger::RunId;
use kahn_shard::Order;

use super::{Purpose, RunRequests};
use crate::io::{Action, Io, Reply, Request};

const LARGEST_FETCH: u64 = 8 << 20;
/// Reading this many unwanted bytes is cheaper than another request.
const BRIDGED_GAP: u64 = 64 << 10;
const MOST_IN_FLIGHT: usize = 16;

/// One read, and the thread and process that each piece in it is for.
pub(super) struct Fetch {
    range: Range<u64>,
    pieces: Vec<(u32, u32, PieceEntry)>,
    _charge: Option<Staged>,
}

pub(super) struct Restore {
    unasked: Vec<Fetch>,
    in_flight: usize,
}

impl Restore {
    pub fn new(mut pieces: Vec<(u32, u32, PieceEntry)>, staging_limit: u64) -> Self {
        pieces.sort_by(|(.., a), (.., b)| {
            (&a.extent.object, a.extent.range.start).cmp(&(&b.extent.object, b.extent.range.start))
        });
        let largest = (staging_limit / 4).min(LARGEST_FETCH);
        let mut unasked: Vec<Fetch> = vec![];
        for piece in pieces {
            let (object, range) = (&piece.2.extent.object, piece.2.extent.range.clone());
            match unasked.last_mut() {
                Some(last)
                    if last.pieces[0].2.extent.object == *object
                        && range.start <= last.range.end + BRIDGED_GAP
                        && range.end - last.range.start <= largest =>
                {
                    last.range.end = range.end;
                    last.pieces.push(piece);
                }
                _ => unasked.push(Fetch { range, pieces: vec![piece], _charge: None }),
            }
        }
        Self { unasked, in_flight: 0 }
    }

    /// Asks for as much as there is room for. Returns whether everything has been delivered.
    pub fn fetch(
        &mut self,
        io: &mut Io,
        run: RunId,
        budget: &Arc<Budget>,
        requests: &mut RunRequests,
    ) -> bool {
        while self.in_flight < MOST_IN_FLIGHT
            && let Some(mut fetch) = self.unasked.pop_if(|_| budget.may_fetch())
        {
            // Once as read, and once decoded.
            fetch._charge = Some(budget.stage_fetched(2 * (fetch.range.end - fetch.range.start)));
            let request =
                Request::Get { name: fetch.pieces[0].2.extent.object.clone(), range: fetch.range.clone() };
            requests.ask(io, request, (run, Purpose::Fetch(fetch)));
            self.in_flight += 1;
        }
        self.unasked.is_empty() && self.in_flight == 0
    }

    pub fn deliver(
        &mut self,
        io: &mut Io,
        run: RunId,
        budget: &Arc<Budget>,
        fetch: Fetch,
        reply: Reply,
    ) -> Result<()> {
        let bytes = match reply {
            Reply::Bytes(bytes) if bytes.len() as u64 == fetch.range.end - fetch.range.start => bytes,
            _ => bail!("the object {} is missing or cut short", fetch.pieces[0].2.extent.object),
        };
        for (thread, index, PieceEntry { extent, .. }) in fetch.pieces {
            let within = |offset: u64| (offset - fetch.range.start) as usize;
            let bytes = bytes.slice(within(extent.range.start)..within(extent.range.end));
            extent.verify(&bytes)?;
            let order =
                Order::Restore(index, Piece::decode(&bytes)?, budget.stage_fetched(bytes.len() as u64));
            io.act(Action::Order(run, thread, order));
        }
        self.in_flight -= 1;
        Ok(())
    }
}
