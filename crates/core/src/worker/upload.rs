//! Putting a run's output and checkpoint pieces in the store.
//!
//! Each [`Class`] goes oldest first, as its [`Window`] has room, so small tokens never wait for large ones or for a
//! checkpoint's bytes. The leader hears of each sink's output in order, so it never sees a gap, and of a part of a checkpoint
//! after all that was sent before it.
//! While one fails, no later one is put, unless it is more urgent: it could not be saved, and might take the last room in the store.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use kahn_network::{ChannelId, ProcessId};
use kahn_process::engine::{Ending, Run};
use kahn_protocol::budget::Staged;
use kahn_protocol::checkpoint::{self, Piece, PieceEntry, TokenSpan};
use kahn_protocol::control::{News, Part};
use kahn_protocol::delay::Hop;
use kahn_protocol::ledger::{
    Copies, Extent, SavedObject, Segment, SinkPosition, output_folder, output_object,
};
use kahn_protocol::lives::Tenure;
use kahn_protocol::plan::{Beyond, EndPlan, ProcessPlan, WorkerPlan};
use kahn_protocol::time::{NEVER, Time};
use kahn_shard::Output;

use super::class::{Class, Classes};
use super::delays::Delays;
use super::kept::Kept;
use super::pacing::Pacing;
use super::pack::Pack;
use super::sharing::Numbers;
use super::states::{LargeStates, Split};
use super::unsent::{Size, Unsent};
use super::window::{self, Place, Window};
use super::{Purpose, RunRequests};
use crate::io::{CHECKPOINT_PATIENCE, Io, LARGEST_GATHERED, Reply, Request, Stored};

const LARGEST_OBJECT: u64 = 16 << 20;

/// An object on its way to the store.
pub(super) struct Sent {
    number: u64,
    pub class: Class,
    place: Place,
    _charges: Vec<Staged>,
}

struct Upload {
    number: u64,
    class: Class,
    is_durable: bool,
    is_large: bool,
    /// Until it is durable, this has no place in the store.
    news: Option<News>,
}

impl Upload {
    fn is_output(&self) -> bool {
        matches!(self.news, Some(News::Output(..)))
    }

    /// The sinks whose bytes or endings it has.
    fn sinks(&self) -> impl Iterator<Item = ProcessId> {
        let ended = if let Some(News::Output(_, ended)) = &self.news { &ended[..] } else { &[] };
        let written = self.news.iter().flat_map(segments).map(|segment| segment.sink);
        written.chain(ended.iter().map(|&(sink, ..)| sink))
    }
}

fn segments(news: &News) -> &[Segment] {
    if let News::Output(Some(output), _) = news { &output.segments } else { &[] }
}

/// A stretch of the sinks' output.
#[derive(Default)]
struct Written {
    sinks: BTreeMap<ProcessId, (Segment, Pack)>,
    ended: Vec<(ProcessId, SinkPosition, Ending)>,
}

/// The output of one class.
struct Lane {
    unsent: Unsent<Written>,
    /// How many sinks end in that.
    endings: usize,
    window: Window,
    /// When it is next sent, if it fills no object.
    due: Time,
}

impl Lane {
    fn new(window: Window) -> Self {
        Self { unsent: Unsent::default(), endings: 0, window, due: 0 }
    }
}

/// Pieces of a checkpoint, back to back, with the indices of their entries.
#[derive(Default)]
struct Pieces {
    entries: Vec<usize>,
    pack: Pack,
}

/// This worker's part of the checkpoint under way.
#[derive(Default)]
struct OpenPart {
    number: u64,
    unfinished_shards: usize,
    /// Until a piece is sent, its extent has no object, and its range is within its bundle.
    entries: Vec<PieceEntry>,
    pieces: Unsent<Pieces>,
    /// Once it has all its pieces: how many bundles of each lane must be sent before it.
    follows: Option<[usize; 2]>,
    /// Objects that it has sent.
    objects: u64,
    bytes: u64,
    fed: Vec<(ProcessId, u64)>,
    /// Some shard has left work to the seat's next life.
    is_cut_short: bool,
}

pub(super) struct Uploads {
    folder: String,
    output_folder: String,
    run: Tenure,
    worker: u32,
    shards: usize,
    /// An object is sent once it is this large, and output also when it is due.
    object_bytes: u64,
    pub pacing: Pacing,
    classes: Classes,
    lanes: [Lane; 2],
    /// The sinks whose objects are deleted as they age, and so are shared with no other.
    tails: Vec<ProcessId>,
    /// The sinks whose tokens are short enough for the log. They tend to be kept when the others are freed, so they share
    /// an object with those only if the log has their bytes too.
    terse: BTreeSet<ProcessId>,
    /// Bulk output and pieces take turns, so that a backlog of one doesn't stop the other.
    was_output_last: bool,
    open: Option<OpenPart>,
    pub states: LargeStates,
    pub kept: Kept,
    numbers: Numbers,
    pub delays: Delays,
    in_order: VecDeque<Upload>,
}

/// The processes that have such an output.
fn writers(plan: &WorkerPlan, is_such: fn(&EndPlan) -> bool) -> impl Iterator<Item = ProcessId> {
    plan.shards.iter().flat_map(move |shard| {
        let has = move |process: &&ProcessPlan| {
            process.outputs.iter().any(|&end| is_such(&shard.ends[end as usize]))
        };
        shard.processes.iter().filter(has).map(|process| process.id)
    })
}

impl Uploads {
    pub fn new(plan: &WorkerPlan, staging_limit: u64) -> Self {
        // Each life numbers its own objects.
        let worker = plan.index + plan.life * plan.workers.len() as u32;
        Self {
            folder: plan.folder.clone(),
            output_folder: output_folder(&plan.folder, plan.run, 0),
            run: plan.tenure(),
            worker,
            shards: plan.shards.len(),
            object_bytes: (staging_limit / window::OBJECTS as u64).min(LARGEST_OBJECT),
            pacing: Pacing::new(plan.workers.len()),
            classes: Classes::default(),
            lanes: [Window::default(), Window::for_bulk()].map(Lane::new),
            tails: writers(plan, |end| matches!(end.beyond, Beyond::Store { is_tail: true, .. })).collect(),
            terse: BTreeSet::from_iter(writers(plan, |end| {
                matches!(end.beyond, Beyond::Store { .. })
                    && Copies::have_room([end.footprint.sizes.largest as u64])
            })),
            was_output_last: false,
            open: None,
            states: LargeStates::default(),
            kept: Kept::default(),
            numbers: Numbers::new(worker),
            delays: Delays::new(plan),
            in_order: VecDeque::new(),
        }
    }

    pub fn add_output(&mut self, now: Time, Output { sink, from, to, batch, ending, staged }: Output) {
        let bytes = to.bytes - from.bytes;
        if bytes == 0 && ending.is_none() {
            return;
        }
        let class = self.classes.sort(sink, batch.payload_bytes() / batch.len().max(1), to.bytes);
        let lane = &mut self.lanes[class.lane()];
        if class == Class::Bulk && lane.unsent.is_empty() {
            lane.due = lane.due.max(now + self.pacing.window());
        }
        let written = lane.unsent.grow(Size { bytes, charged: staged.bytes() }, self.object_bytes);
        lane.endings += usize::from(ending.is_some());
        written.ended.extend(ending.map(|ending| (sink, to, ending)));
        if bytes == 0 {
            return;
        }
        self.delays.note_written(now, sink, to.bytes);
        let (segment, pack) =
            written.sinks.entry(sink).or_insert_with(|| (Segment { sink, from, to }, Pack::default()));
        segment.to = to;
        let mut replayed = (batch.payload_bytes() - bytes) as usize;
        for run in batch.runs() {
            let skipped = replayed.min(run.bytes().len());
            replayed -= skipped;
            match run {
                Run::Packed { bytes, .. } => pack.push_copy(&bytes[skipped..]),
                Run::Whole(buffer) => pack.push(Bytes::from_owner(buffer.clone()).slice(skipped..)),
            }
        }
        pack.charge(staged);
    }

    pub fn begin_part(&mut self, number: u64, committed: u64) {
        self.output_folder = output_folder(&self.folder, self.run.run, committed);
        self.states.begin(number, committed, format!("{}-{}", self.group(number), self.worker));
        self.numbers.keep_only(self.kept.spans());
        self.open = Some(OpenPart { number, unfinished_shards: self.shards, ..OpenPart::default() });
    }

    pub fn abandon_part(&mut self, number: u64) {
        if self.open.take_if(|open| open.number == number).is_some() {
            self.states.abandon();
        }
    }

    /// How the names of a checkpoint's objects start.
    fn group(&self, number: u64) -> String {
        format!("{}/checkpoints/{}-{number}", self.folder, self.run.run)
    }

    fn open_part(&mut self, number: u64) -> Option<&mut OpenPart> {
        self.open.as_mut().filter(|open| open.number == number)
    }

    pub fn add_piece(
        &mut self,
        io: &mut Io,
        number: u64,
        process: ProcessId,
        mut tokens: Option<TokenSpan>,
        mut piece: Piece,
        staged: Staged,
    ) {
        let Some(open) = self.open.as_mut().filter(|open| open.number == number) else { return };
        let staged = match &mut piece {
            Piece::Snapshot(snapshot) if staged.is_copy() => {
                self.states.add(io, self.run, process, std::mem::take(&mut snapshot.state), staged);
                None
            }
            _ => Some(staged),
        };
        if let (Some(span), Piece::Tokens { batch, .. }) = (&mut tokens, &piece) {
            span.shared = self.numbers.of(batch);
        }
        let chunks = piece.encode();
        let bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        let size = Size { bytes, charged: staged.as_ref().map_or(0, Staged::bytes) };
        let Pieces { entries, pack } = open.pieces.grow(size, self.object_bytes);
        let (range, mut crc) = (pack.len..pack.len + bytes, crc32fast::Hasher::new());
        for chunk in chunks {
            crc.update(&chunk);
            pack.push(chunk);
        }
        staged.into_iter().for_each(|staged| pack.charge(staged));
        entries.push(open.entries.len());
        let extent = Extent { object: String::new(), range, crc: crc.finalize() };
        open.entries.push(PieceEntry { process, tokens, extent });
        open.bytes += bytes;
    }

    pub fn take_split(&mut self, split: Split) {
        if let Some((open, (process, extents, bytes))) = self.open.as_mut().zip(self.states.take_split(split))
        {
            open.entries.extend(extents.into_iter().map(|extent| PieceEntry {
                process,
                tokens: None,
                extent,
            }));
            open.bytes += bytes;
        }
    }

    pub fn keep(&mut self, number: u64, process: ProcessId, channel: ChannelId, tokens: Range<u64>) {
        if let Some(open) = self.open.as_mut().filter(|current| current.number == number) {
            open.entries.extend(self.kept.pieces((process, channel), tokens));
        }
    }

    pub fn finish_shard(&mut self, number: u64, fed: Vec<(ProcessId, u64)>, is_last: bool) {
        if let Some(open) = self.open_part(number) {
            open.unfinished_shards -= 1;
            open.fed.extend(fed);
            open.is_cut_short |= !is_last;
        }
    }

    pub fn confirm(&mut self, now: Time, sent: &Sent, reply: Reply) {
        // The wait for a turn says nothing of this worker's link.
        let queued = if let Reply::Stored(stored) = &reply { stored.queued } else { 0 };
        self.lanes[sent.class.lane()].window.leave(now, &sent.place.later_by(queued));
        let Some(upload) = self.in_order.iter_mut().find(|upload| upload.number == sent.number) else {
            return;
        };
        upload.is_durable = true;
        match (&mut upload.news, reply) {
            (Some(News::Output(Some(output), _)), Reply::Stored(Stored { object, start, .. })) => {
                (output.object, output.start) = (object, start);
            }
            (Some(News::Part(part)), Reply::Stored(Stored { object, start, object_bytes, .. })) => {
                self.kept.note_object(object.clone(), part.number, object_bytes);
                let manifest = &mut part.manifest;
                (manifest.object, manifest.range) = (object, start..start + manifest.range.end);
                checkpoint::locate(&mut part.pieces, manifest);
                let extents = part.pieces.iter().map(|entry| &entry.extent).chain([&*manifest]);
                let objects = BTreeSet::from_iter(extents.map(|extent| &extent.object));
                part.objects = objects.into_iter().cloned().collect();
            }
            (None, Reply::Done) => {}
            _ => unreachable!("a reply fits its request"),
        }
    }

    /// What the leader may now be told.
    pub fn take_news(&mut self, now: Time) -> impl Iterator<Item = News> {
        let (mut durable, mut held_sinks) = (vec![], BTreeSet::new());
        let last = self.in_order.iter().rposition(|upload| upload.is_durable);
        let later = self.in_order.split_off(last.map_or(0, |last| last + 1));
        for upload in std::mem::take(&mut self.in_order) {
            let may_pass = || upload.is_output() && !upload.sinks().any(|sink| held_sinks.contains(&sink));
            if upload.is_durable && (self.in_order.is_empty() || may_pass()) {
                durable.extend(upload.news);
            } else {
                held_sinks.extend(upload.sinks());
                self.in_order.push_back(upload);
            }
        }
        self.in_order.extend(later);
        durable.into_iter().inspect(move |news| {
            for segment in segments(news) {
                self.delays.note_passed(now, Hop::Stored, segment);
                self.classes.note_stored(segment);
            }
            if let News::Part(part) = news {
                self.kept.note_finished(part.number, &part.pieces);
            }
        })
    }

    /// The sinks whose output is on its way.
    pub fn waiting_sinks(&self) -> Vec<ProcessId> {
        let segments = self.in_order.iter().flat_map(|upload| &upload.news).flat_map(segments);
        BTreeSet::from_iter(segments.map(|segment| segment.sink)).into_iter().collect()
    }

    /// Sends the objects that are due, and returns when the next is. With `is_pressed`, shards wait for
    /// staging room, so nothing may be held back to fill an object.
    pub fn send(&mut self, io: &mut Io, run: Tenure, is_pressed: bool, requests: &mut RunRequests) -> Time {
        let failed = requests.pending().filter_map(|((of, purpose), _, error)| match purpose {
            Purpose::Upload(sent) if *of == run && error.is_some() => Some(sent.class),
            _ => None,
        });
        let failing = failed.min();
        if failing.is_none() {
            self.states.send(io, run, requests);
        }
        if let Some(open) = self.open.as_mut().filter(|open| open.unfinished_shards == 0)
            && self.states.are_durable()
        {
            open.follows.get_or_insert(self.lanes.each_ref().map(|lane| lane.unsent.len()));
        }
        let mut next = NEVER;
        for class in [Class::Prompt, Class::Bulk].into_iter().filter(|&it| failing.is_none_or(|bad| it < bad))
        {
            let takes_pieces = class == Class::Bulk && failing.is_none();
            next = next.min(loop {
                let room = self.lanes[class.lane()].window.room(io.now);
                let limit = Size { bytes: room.unwrap_or(window::LEAST_BYTES), charged: self.object_bytes };
                let is_stuck = is_pressed && self.in_order.iter().all(|upload| upload.is_durable);
                let is_full = |charged: u64| charged >= limit.charged || is_stuck;
                let due = self.due(io.now, class, room.is_some(), is_full);
                let has_pieces = self.open.as_ref().is_some_and(|open| {
                    open.follows == Some([0; 2]) || !open.pieces.is_empty() && is_full(open.pieces.charged)
                });
                if takes_pieces && has_pieces && room.is_some() && (self.was_output_last || io.now < due) {
                    let limit = Size { bytes: limit.bytes.max(LARGEST_GATHERED), ..limit };
                    self.send_checkpoint(io, run, limit, requests);
                } else if io.now >= due {
                    self.send_output(io, run, class, limit, requests);
                } else {
                    break due;
                }
            });
        }
        next
    }

    /// When the next object of this class of output is to be sent. One may be, whatever the window holds of checkpoints.
    fn due(&self, now: Time, class: Class, has_room: bool, is_full: impl Fn(u64) -> bool) -> Time {
        let Lane { unsent, endings, due, .. } = &self.lanes[class.lane()];
        let in_flight =
            || self.in_order.iter().filter(|it| !it.is_durable && it.class.lane() == class.lane());
        let has_much = unsent.charged > LARGEST_GATHERED;
        let is_unsent = |sink| unsent.iter().any(|written| written.sinks.contains_key(&sink));
        let is_ahead = |upload: &&Upload| {
            upload.class == class && (has_much || !upload.is_large || upload.sinks().any(is_unsent))
        };
        let outputs = in_flight().filter(is_ahead).count();
        let follows = self.open.as_ref().and_then(|open| open.follows);
        match in_flight().count() {
            _ if unsent.is_empty() || (!has_room && outputs > 0) => NEVER,
            _ if follows.is_some_and(|bundles| bundles[class.lane()] > 0) || is_full(unsent.charged) => now,
            window::OBJECTS.. => NEVER,
            _ if *endings > 0 && outputs == 0 => now,
            _ => due + self.pacing.delay(outputs),
        }
    }

    fn send_output(
        &mut self,
        io: &mut Io,
        run: Tenure,
        class: Class,
        limit: Size,
        requests: &mut RunRequests,
    ) {
        let lane = &mut self.lanes[class.lane()];
        let bundles = lane.unsent.take(limit);
        if let Some(follows) = self.open.as_mut().and_then(|open| open.follows.as_mut()) {
            follows[class.lane()] = follows[class.lane()].saturating_sub(bundles.len());
        }
        let (mut sinks, mut ended) = (BTreeMap::<ProcessId, (Segment, Pack)>::new(), vec![]);
        for written in bundles {
            ended.extend(written.ended);
            for (sink, (segment, pack)) in written.sinks {
                if let Some((whole, earlier)) = sinks.get_mut(&sink) {
                    whole.to = segment.to;
                    earlier.append(pack);
                } else {
                    sinks.insert(sink, (segment, pack));
                }
            }
        }
        lane.endings -= ended.len();
        if lane.unsent.is_empty() {
            lane.due = self.pacing.next_round(io);
        }
        self.was_output_last |= class == Class::Bulk;
        for (segment, pack) in Vec::from_iter(self.tails.iter().filter_map(|tail| sinks.remove(tail))) {
            let output = SavedObject {
                object: String::new(),
                start: 0,
                segments: vec![segment],
                copies: Copies::default(),
            };
            let name = output_object(&self.output_folder, self.worker, io.number());
            let request = |chunks| Request::PutUnique { name, chunks, is_read_back: false, gathering: None };
            self.put(io, (run, class), requests, pack, request, Some(News::Output(Some(output), vec![])));
        }
        let terse = sinks.iter().filter(|(sink, _)| self.terse.contains(sink));
        if !Copies::have_room(terse.map(|(_, (_, pack))| pack.len)) {
            let terse = sinks.extract_if(.., |sink, _| self.terse.contains(sink)).map(|(_, it)| it).collect();
            if sinks.is_empty() {
                return self.put_output(io, (run, class), requests, terse, ended);
            }
            self.put_output(io, (run, class), requests, terse, vec![]);
        }
        let (mut large, mut small): (Vec<_>, Vec<_>) =
            sinks.into_values().partition(|(_, pack)| pack.len > LARGEST_GATHERED);
        if !large.is_empty() && (1..=LARGEST_GATHERED).contains(&small.iter().map(|(_, pack)| pack.len).sum())
        {
            self.put_output(io, (run, class), requests, std::mem::take(&mut small), vec![]);
        }
        large.append(&mut small);
        large.sort_by_key(|(segment, _)| segment.sink);
        self.put_output(io, (run, class), requests, large, ended);
    }

    fn put_output(
        &mut self,
        io: &mut Io,
        (run, class): (Tenure, Class),
        requests: &mut RunRequests,
        sinks: Vec<(Segment, Pack)>,
        ended: Vec<(ProcessId, SinkPosition, Ending)>,
    ) {
        let (segments, packs): (Vec<_>, Vec<_>) = sinks.into_iter().unzip();
        let (mut pack, copies) = (Pack::default(), Copies::of(&segments, |place| packs[place].to_vec()));
        packs.into_iter().for_each(|bytes| pack.append(bytes));
        let is_kept =
            |(place, it): (usize, &Segment)| self.terse.contains(&it.sink) && copies.get(place, it).is_none();
        let sort = if segments.iter().enumerate().any(is_kept) { "terse" } else { "" };
        let gathering = self.pacing.gather(
            format!("{} {class:?} {sort}", self.output_folder),
            class,
            self.classes.patience(&segments),
        );
        let output =
            (!segments.is_empty()).then(|| SavedObject { object: String::new(), start: 0, segments, copies });
        let news = News::Output(output, ended);
        let name = output_object(&self.output_folder, self.worker, io.number());
        let request = |chunks| Request::PutUnique { name, chunks, is_read_back: false, gathering };
        self.put(io, (run, class), requests, pack, request, Some(news));
    }

    /// Pieces that go before the manifest keep the name that they are given, so that it need not wait for them.
    fn send_checkpoint(&mut self, io: &mut Io, run: Tenure, limit: Size, requests: &mut RunRequests) {
        let Some(open) = &mut self.open else { return };
        let (mut entries, mut pack) = (vec![], Pack::default());
        for pieces in open.pieces.take(limit) {
            for &entry in &pieces.entries {
                let range = &mut open.entries[entry].extent.range;
                *range = pack.len + range.start..pack.len + range.end;
            }
            entries.extend(pieces.entries);
            pack.append(pieces.pack);
        }
        self.was_output_last = false;
        if open.follows == Some([0; 2]) && open.pieces.is_empty() {
            return self.send_part(io, run, pack, requests);
        }
        let name = format!(
            "{}/checkpoints/{}-{}-{}-{}",
            self.folder, self.run.run, open.number, self.worker, open.objects
        );
        for entry in entries {
            open.entries[entry].extent.object = name.clone();
        }
        open.objects += 1;
        self.kept.note_object(name.clone(), open.number, pack.len);
        let gatherer = self.pacing.gatherers;
        self.put(
            io,
            (run, Class::Checkpoint),
            requests,
            pack,
            |chunks| Request::Put { name, chunks, gatherer },
            None,
        );
    }

    /// Sends the manifest, followed by the pieces that have not gone yet.
    fn send_part(&mut self, io: &mut Io, run: Tenure, pieces: Pack, requests: &mut RunRequests) {
        let Some(open) = self.open.take() else { return };
        let (list, mut pack) = (Bytes::from(checkpoint::encode_manifest(&open.entries)), Pack::default());
        let part = Part {
            number: open.number,
            manifest: Extent::whole(String::new(), &list),
            pieces: open.entries,
            objects: vec![],
            bytes: open.bytes + list.len() as u64,
            fed: open.fed,
            is_last: !open.is_cut_short,
        };
        pack.push(list);
        pack.append(pieces);
        let group = self.group(open.number);
        let name = format!("{group}-{}-{}", self.worker, open.objects);
        let gathering = self.pacing.gather(group, Class::Checkpoint, CHECKPOINT_PATIENCE);
        let request = |chunks| Request::PutUnique { name, chunks, is_read_back: true, gathering };
        self.put(io, (run, Class::Checkpoint), requests, pack, request, Some(News::Part(part)));
    }

    fn put(
        &mut self,
        io: &mut Io,
        (run, class): (Tenure, Class),
        requests: &mut RunRequests,
        pack: Pack,
        request: impl FnOnce(Vec<Bytes>) -> Request,
        news: Option<News>,
    ) {
        let (number, bytes, (chunks, charges)) = (io.number(), pack.len, pack.finish());
        news.iter().flat_map(segments).for_each(|it| self.delays.note_passed(io.now, Hop::Held, it));
        self.in_order.push_back(Upload {
            number,
            class,
            is_durable: chunks.is_empty(),
            is_large: bytes > LARGEST_GATHERED,
            news,
        });
        if !chunks.is_empty() {
            let place = self.lanes[class.lane()].window.enter(io.now, bytes);
            let sent = Sent { number, class, place, _charges: charges };
            requests.ask(io, request(chunks), (run, Purpose::Upload(sent)));
        }
    }
}
