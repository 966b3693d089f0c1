//! Reading a worker's pieces of a checkpoint, a few at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;
use kahn_process::Buffer;
use kahn_protocol::budget::{Budget, Staged};
use kahn_protocol::checkpoint::{Piece, PieceEntry, twin_of, writer_of};
use kahn_protocol::ledger::{Extent, RunId};
use kahn_protocol::lives::Tenure;
use kahn_protocol::plan::WorkerPlan;
use kahn_shard::Order;

use super::{Purpose, RunRequests};
use crate::io::{Action, Io, Reply, Request};

const LARGEST_FETCH: u64 = 8 << 20;
/// Reading this many unwanted bytes is cheaper than another request.
const BRIDGED_GAP: u64 = 64 << 10;
const MOST_IN_FLIGHT: usize = 16;

/// A process's thread, and its index there.
type Place = (u32, u32);

/// Where some stored bytes go.
enum Target {
    /// They are a whole piece.
    Piece(Place),
    /// They are at this offset in the snapshot that is being put together.
    Chunk(usize),
}

/// One read.
pub(super) struct Fetch {
    range: Range<u64>,
    extents: Vec<(Extent, Target)>,
    is_of_twin: bool,
    _charge: Option<Staged>,
}

/// The long tokens that have been restored so far, by their hashes, if the run is overdrawn. Its plan counts on
/// equal ones being kept once.
pub(super) struct Copies(Option<BTreeMap<[u8; 32], Buffer>>);

impl Copies {
    pub fn new(plan: &WorkerPlan) -> Self {
        // Those that go to a disk must not be kept.
        let spills = plan.shards.iter().flat_map(|shard| &shard.ends).any(|end| end.restored_chunk > 0);
        Self((plan.overdraft > 0 && !spills).then(BTreeMap::new))
    }

    pub fn decode(&mut self, bytes: &Bytes) -> Result<Piece> {
        let mut piece = Piece::decode(bytes)?;
        if let (Piece::Tokens { batch, .. }, Some(known)) = (&mut piece, &mut self.0) {
            for token in batch.detach() {
                // All frames that end in their own CRC have the same one.
                batch.attach_next(known.entry(blake3::hash(&token).into()).or_insert(token).clone());
            }
        }
        Ok(piece)
    }
}

pub(super) struct Restore {
    copies: Copies,
    unasked: Vec<Fetch>,
    in_flight: usize,
    largest_fetch: u64,
    /// The checkpoint whose own objects have no twins, unless all may have.
    single: Option<(RunId, u64)>,
    /// Snapshots that are stored in chunks. There is memory for a copy of only one, so they take turns.
    large: VecDeque<(Place, Vec<Extent>)>,
    assembling: Option<(Place, Vec<u8>)>,
}

impl Restore {
    pub fn new(plan: &mut WorkerPlan, staging_limit: u64) -> Self {
        let (mut snapshots, mut whole) = (BTreeMap::<Place, Vec<Extent>>::new(), vec![]);
        let newest = plan.restore.iter().filter_map(|(.., piece)| writer_of(&piece.extent.object)).max();
        for (thread, index, PieceEntry { tokens, extent, .. }) in std::mem::take(&mut plan.restore) {
            match tokens {
                Some(_) => whole.push((extent, Target::Piece((thread, index)))),
                None => snapshots.entry((thread, index)).or_default().push(extent),
            }
        }
        let large = snapshots.extract_if(.., |_, extents| extents.len() > 1).collect();
        whole.extend(snapshots.into_iter().map(|(place, mut only)| (only.remove(0), Target::Piece(place))));
        let largest_fetch = (staging_limit / 4).min(LARGEST_FETCH);
        Self {
            copies: Copies::new(plan),
            unasked: fetches(whole, largest_fetch),
            in_flight: 0,
            largest_fetch,
            single: newest.filter(|_| !plan.is_of_mend),
            large,
            assembling: None,
        }
    }

    /// Asks for as much as there is room for. Returns whether it has asked for any.
    pub fn fetch(
        &mut self,
        io: &mut Io,
        run: Tenure,
        budget: &Arc<Budget>,
        requests: &mut RunRequests,
    ) -> bool {
        if self.is_idle()
            && let Some((place, extents)) = self.large.pop_front_if(|_| budget.may_fetch())
        {
            let mut size = 0;
            let chunks = extents.into_iter().map(|extent| {
                let offset = size;
                size += (extent.range.end - extent.range.start) as usize;
                (extent, Target::Chunk(offset))
            });
            self.unasked = fetches(chunks.collect(), self.largest_fetch);
            self.assembling = Some((place, vec![0; size]));
        }
        let before = self.in_flight;
        while self.in_flight < MOST_IN_FLIGHT
            && let Some(mut fetch) = self.unasked.pop_if(|_| budget.may_fetch())
        {
            // Once as read, and once decoded.
            fetch._charge = Some(budget.stage_fetched(2 * (fetch.range.end - fetch.range.start)));
            let name = if fetch.is_of_twin { twin_of(fetch.object()) } else { fetch.object().to_owned() };
            let request = Request::Get { name, range: fetch.range.clone() };
            requests.ask(io, request, (run, Purpose::Fetch(fetch)));
            self.in_flight += 1;
        }
        self.in_flight > before
    }

    pub fn is_delivered(&self) -> bool {
        self.is_idle() && self.large.is_empty()
    }

    fn is_idle(&self) -> bool {
        self.unasked.is_empty() && self.in_flight == 0
    }

    pub fn deliver(
        &mut self,
        io: &mut Io,
        run: Tenure,
        budget: &Arc<Budget>,
        fetch: Fetch,
        reply: Reply,
    ) -> Result<()> {
        let parts = match fetch.parts_of(reply) {
            Err(_) if !fetch.is_of_twin && writer_of(fetch.object()) != self.single => {
                self.unasked.push(Fetch { is_of_twin: true, _charge: None, ..fetch });
                self.in_flight -= 1;
                return Ok(());
            }
            parts => parts?,
        };
        let mut give = |(thread, index): Place, bytes: Bytes| -> Result<()> {
            let order =
                Order::Restore(index, self.copies.decode(&bytes)?, budget.stage_fetched(bytes.len() as u64));
            io.act(Action::Order(run, thread, order));
            Ok(())
        };
        for ((_, target), bytes) in fetch.extents.into_iter().zip(parts) {
            match (target, &mut self.assembling) {
                (Target::Piece(place), _) => give(place, bytes)?,
                (Target::Chunk(offset), Some((_, whole))) => {
                    whole[offset..][..bytes.len()].copy_from_slice(&bytes)
                }
                (Target::Chunk(_), None) => unreachable!("chunks are read only for the snapshot at hand"),
            }
        }
        if self.unasked.is_empty()
            && self.in_flight == 1
            && let Some((place, whole)) = self.assembling.take()
        {
            give(place, whole.into())?;
        }
        self.in_flight -= 1;
        Ok(())
    }
}

impl Fetch {
    fn object(&self) -> &str {
        &self.extents[0].0.object
    }

    /// The checked bytes of each extent.
    fn parts_of(&self, reply: Reply) -> Result<Vec<Bytes>> {
        let bytes = match reply {
            Reply::Bytes(bytes) if bytes.len() as u64 == self.range.end - self.range.start => bytes,
            _ => bail!("the object {} is missing or cut short", self.object()),
        };
        let within = |offset: u64| (offset - self.range.start) as usize;
        let part = |(extent, _): &(Extent, Target)| {
            let part = bytes.slice(within(extent.range.start)..within(extent.range.end));
            extent.verify(&part).map(|()| part)
        };
        self.extents.iter().map(part).collect()
    }
}

/// Joins extents that lie near each other.
fn fetches(mut extents: Vec<(Extent, Target)>, largest: u64) -> Vec<Fetch> {
    extents.sort_by(|(a, _), (b, _)| (&a.object, a.range.start).cmp(&(&b.object, b.range.start)));
    let mut fetches: Vec<Fetch> = vec![];
    for (extent, target) in extents {
        let range = extent.range.clone();
        match fetches.last_mut() {
            Some(last)
                if last.object() == extent.object
                    && range.start <= last.range.end + BRIDGED_GAP
                    && range.end - last.range.start <= largest =>
            {
                last.range.end = range.end;
                last.extents.push((extent, target));
            }
            _ => fetches.push(Fetch {
                range,
                extents: vec![(extent, target)],
                is_of_twin: false,
                _charge: None,
            }),
        }
    }
    fetches
}
