//! Putting a run's output and checkpoint pieces in the store.
//!
//! Several objects may be on their way, but the leader hears of them in order. So it never sees a gap in a
//! sink's output, and a part of a checkpoint comes after the output that its sinks wrote before their cuts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::{Ending, Run};
use kahn_protocol::budget::Staged;
use kahn_protocol::checkpoint::{self, Piece, PieceEntry, TokenSpan};
use kahn_protocol::control::{News, Part};
use kahn_protocol::ledger::{
    Extent, RunId, SavedObject, Segment, SinkPosition, output_folder, output_object,
};
use kahn_protocol::plan::WorkerPlan;
use kahn_protocol::time::{MILLISECOND, NEVER, Time};
use kahn_shard::Output;

use super::pack::Pack;
use super::{Purpose, RunRequests};
use crate::io::{Io, Request};

const LARGEST_OBJECT: u64 = 16 << 20;
const MOST_IN_FLIGHT: usize = 4;
/// A store takes only about 100 puts a second, whatever the number of workers. But output must be on its way
/// within a second.
const GAP_PER_WORKER: Time = 10 * MILLISECOND;
const LONGEST_GAP: Time = 750 * MILLISECOND;

/// An object on its way to the store.
pub(super) struct Sent {
    number: u64,
    _charges: Vec<Staged>,
}

struct Upload {
    number: u64,
    is_durable: bool,
    news: Option<News>,
}

/// This worker's part of the checkpoint under way.
#[derive(Default)]
struct Wave {
    number: u64,
    unfinished_shards: usize,
    entries: Vec<PieceEntry>,
    pack: Pack,
    /// Objects that it has sent.
    objects: u64,
    bytes: u64,
    fed: Vec<(ProcessId, u64)>,
}

pub(super) struct Uploads {
    folder: String,
    output_folder: String,
    run: RunId,
    worker: u32,
    shards: usize,
    /// An object is sent once it is this large, and output also once this long has passed since the last.
    object_bytes: u64,
    output_gap: Time,
    output: BTreeMap<ProcessId, (Segment, Pack)>,
    output_charged: u64,
    ended: Vec<(ProcessId, SinkPosition, Ending)>,
    output_due: Time,
    wave: Option<Wave>,
    /// The saved tokens of the last part that was finished, and of the last that was committed.
    finished: (u64, Vec<PieceEntry>),
    committed: BTreeMap<(ProcessId, ChannelId), Vec<PieceEntry>>,
    in_order: VecDeque<Upload>,
}

impl Uploads {
    pub fn new(plan: &WorkerPlan, staging_limit: u64) -> Self {
        Self {
            folder: plan.folder.clone(),
            output_folder: output_folder(&plan.folder, plan.run, 0),
            run: plan.run,
            worker: plan.index,
            shards: plan.shards.len(),
            object_bytes: (staging_limit / MOST_IN_FLIGHT as u64).min(LARGEST_OBJECT),
            output_gap: (plan.workers.len().max(2) as Time * GAP_PER_WORKER).min(LONGEST_GAP),
            output: BTreeMap::new(),
            output_charged: 0,
            ended: vec![],
            output_due: 0,
            wave: None,
            finished: (0, vec![]),
            committed: BTreeMap::new(),
            in_order: VecDeque::new(),
        }
    }

    pub fn add_output(&mut self, Output { sink, from, to, batch, ending, staged }: Output) {
        self.ended.extend(ending.map(|ending| (sink, to, ending)));
        if from.bytes == to.bytes {
            return;
        }
        let (segment, pack) =
            self.output.entry(sink).or_insert_with(|| (Segment { sink, from, to }, Pack::default()));
        segment.to = to;
        let mut replayed = (batch.payload_bytes() - (to.bytes - from.bytes)) as usize;
        for run in batch.runs() {
            let skipped = replayed.min(run.bytes().len());
            replayed -= skipped;
            match run {
                Run::Packed { bytes, .. } => pack.push_copy(&bytes[skipped..]),
                Run::Whole(buffer) => pack.push(Bytes::from_owner(buffer.clone()).slice(skipped..)),
            }
        }
        self.output_charged += staged.bytes();
        pack.charge(staged);
    }

    pub fn begin_wave(&mut self, number: u64, committed: u64) {
        self.output_folder = output_folder(&self.folder, self.run, committed);
        if self.finished.0 == committed {
            self.committed.clear();
            for entry in std::mem::take(&mut self.finished).1 {
                let channel = entry.tokens.as_ref().expect("only tokens are remembered").channel;
                self.committed.entry((entry.process, channel)).or_default().push(entry);
            }
        }
        self.wave = Some(Wave { number, unfinished_shards: self.shards, ..Wave::default() });
    }

    pub fn abandon_wave(&mut self, number: u64) {
        self.wave.take_if(|wave| wave.number == number);
    }

    fn wave(&mut self, number: u64) -> Option<&mut Wave> {
        self.wave.as_mut().filter(|wave| wave.number == number)
    }

    pub fn add_piece(
        &mut self,
        wave: u64,
        process: ProcessId,
        tokens: Option<TokenSpan>,
        piece: &Piece,
        staged: Staged,
    ) {
        let object = self.checkpoint_object();
        if let Some(wave) = self.wave(wave) {
            let extent = wave.write(object, piece.encode());
            wave.pack.charge(staged);
            wave.entries.push(PieceEntry { process, tokens, extent });
        }
    }

    pub fn keep(&mut self, wave: u64, process: ProcessId, channel: ChannelId, first: u64) {
        if let Some(wave) = self.wave.as_mut().filter(|current| current.number == wave) {
            let entries = self.committed.get(&(process, channel)).into_iter().flatten();
            let is_needed =
                |entry: &&PieceEntry| entry.tokens.as_ref().is_some_and(|tokens| tokens.indexes.end > first);
            wave.entries.extend(entries.filter(is_needed).cloned());
        }
    }

    pub fn finish_shard(&mut self, wave: u64, fed: Vec<(ProcessId, u64)>) {
        if let Some(wave) = self.wave(wave) {
            wave.unfinished_shards -= 1;
            wave.fed.extend(fed);
        }
    }

    pub fn confirm(&mut self, sent: &Sent) {
        self.in_order
            .iter_mut()
            .filter(|upload| upload.number == sent.number)
            .for_each(|upload| upload.is_durable = true);
    }

    /// What the leader may now be told.
    pub fn take_news(&mut self) -> impl Iterator<Item = News> {
        std::iter::from_fn(|| self.in_order.pop_front_if(|upload| upload.is_durable))
            .filter_map(|upload| upload.news)
    }

    /// The sinks whose output is on its way.
    pub fn waiting_sinks(&self) -> Vec<ProcessId> {
        let segments = self.in_order.iter().flat_map(|upload| match &upload.news {
            Some(News::Output(Some(output), _)) => &output.segments[..],
            _ => &[],
        });
        BTreeSet::from_iter(segments.map(|segment| segment.sink)).into_iter().collect()
    }

    /// Sends the objects that are due, and returns when the next is. With `is_pressed`, shards wait for
    /// staging room, so nothing may be held back to fill an object.
    pub fn send(&mut self, io: &mut Io, run: RunId, is_pressed: bool, requests: &mut RunRequests) -> Time {
        let in_flight = self.in_order.iter().filter(|upload| !upload.is_durable).count();
        let is_full =
            |charged: u64| charged >= self.object_bytes || (is_pressed && charged > 0 && in_flight == 0);
        let is_wave_done = self.wave.as_ref().is_some_and(|wave| wave.unfinished_shards == 0);
        let is_wave_due = is_wave_done || self.wave.as_ref().is_some_and(|wave| is_full(wave.pack.charged));
        let has_output = !self.output.is_empty() || !self.ended.is_empty();
        // Output that doesn't fill an object waits for the last, so a slow store gets fewer puts and not more.
        let is_output = |upload: &Upload| !upload.is_durable && matches!(upload.news, Some(News::Output(..)));
        let may_send = in_flight < MOST_IN_FLIGHT && !self.in_order.iter().any(is_output);
        let is_time = may_send && (io.now >= self.output_due || !self.ended.is_empty());
        if has_output && (is_wave_done || is_time || is_full(self.output_charged)) {
            self.send_output(io, run, requests);
        }
        if is_wave_due {
            self.send_pieces(io, run, requests);
        }
        if self.output.is_empty() || !may_send { NEVER } else { self.output_due }
    }

    fn send_output(&mut self, io: &mut Io, run: RunId, requests: &mut RunRequests) {
        let (mut pack, mut segments) = (Pack::default(), vec![]);
        for (segment, bytes) in std::mem::take(&mut self.output).into_values() {
            segments.push(segment);
            pack.append(bytes);
        }
        (self.output_charged, self.output_due) = (0, io.now + self.output_gap);
        let object = output_object(&self.output_folder, self.worker, io.number());
        let output = (!segments.is_empty()).then(|| SavedObject { object: object.clone(), segments });
        let news = News::Output(output, std::mem::take(&mut self.ended));
        self.put(io, run, requests, (object, pack), Some(news));
    }

    fn send_pieces(&mut self, io: &mut Io, run: RunId, requests: &mut RunRequests) {
        let object = self.checkpoint_object();
        let Some(wave) = &mut self.wave else { return };
        let news = (wave.unfinished_shards == 0).then(|| {
            let manifest = wave.write(object.clone(), vec![checkpoint::encode(&wave.entries)]);
            let extents = wave.entries.iter().map(|entry| &entry.extent).chain([&manifest]);
            let objects =
                BTreeSet::from_iter(extents.map(|extent| &extent.object)).into_iter().cloned().collect();
            self.finished =
                (wave.number, wave.entries.iter().filter(|entry| entry.tokens.is_some()).cloned().collect());
            News::Part(Part {
                wave: wave.number,
                manifest,
                pieces: std::mem::take(&mut wave.entries),
                objects,
                bytes: wave.bytes,
                fed: std::mem::take(&mut wave.fed),
            })
        });
        wave.objects += 1;
        let pack = std::mem::take(&mut wave.pack);
        if news.is_some() {
            self.wave = None;
        }
        self.put(io, run, requests, (object, pack), news);
    }

    fn checkpoint_object(&self) -> String {
        let (wave, object) = self.wave.as_ref().map_or((0, 0), |wave| (wave.number, wave.objects));
        format!("{}/checkpoints/{}-{wave}-{}-{object}", self.folder, self.run, self.worker)
    }

    fn put(
        &mut self,
        io: &mut Io,
        run: RunId,
        requests: &mut RunRequests,
        (name, pack): (String, Pack),
        news: Option<News>,
    ) {
        let (number, (chunks, charges)) = (io.number(), pack.finish());
        self.in_order.push_back(Upload { number, is_durable: chunks.is_empty(), news });
        if !chunks.is_empty() {
            requests.ask(
                io,
                Request::Put { name, chunks },
                (run, Purpose::Upload(Sent { number, _charges: charges })),
            );
        }
    }
}

impl Wave {
    fn write(&mut self, object: String, chunks: Vec<Bytes>) -> Extent {
        let (start, mut crc) = (self.pack.len, crc32fast::Hasher::new());
        for chunk in chunks {
            crc.update(&chunk);
            self.pack.push(chunk);
        }
        self.bytes += self.pack.len - start;
        Extent { object, range: start..self.pack.len, crc: crc.finalize() }
    }
}
