//! What holders are asked, and what they answer. Every request can be repeated.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::assembler::{Belief, Choice, Objection, Ruling};
use crate::{Block, Content, Digest, Member, Station};

/// A request that only one life of a holder may answer, and only until it is fenced.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Term {
    pub epoch: u64,
    pub process: u64,
}

/// The owner's decision on a block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub block: Block,
    /// Absent if it is all gap.
    pub digest: Option<Digest>,
    pub supply: Supply,
}

impl Record {
    /// For a holder that has this `draft`.
    pub fn new(block: Block, content: Option<&Content>, draft: Option<&Digest>) -> Self {
        let supply = match (content, draft) {
            (Some(content), None) => Supply::Whole(content.samples.clone()),
            (Some(content), Some(draft)) if *draft != content.digest => content
                .gather(&draft.gaps)
                .map_or(Supply::Nothing, |patch| Supply::Patch(draft.checksum, patch)),
            _ => Supply::Nothing,
        };
        Self { block, digest: content.map(|it| it.digest.clone()), supply }
    }
}

/// A version of a block, or just some ranges of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub block: Block,
    pub checksum: u32,
    pub ranges: Option<Box<[Range<u32>]>>,
}

impl Part {
    pub fn bytes(&self, of: &Digest) -> u32 {
        self.ranges.as_ref().map_or(of.length, |ranges| ranges.iter().map(|it| it.end - it.start).sum())
    }
}

/// What a holder needs, to have the version that a record names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Supply {
    Nothing,
    /// What goes in the gaps of its draft with this checksum.
    Patch(u32, Bytes),
    Whole(Bytes),
}

impl Supply {
    pub fn bytes(&self) -> u32 {
        match self {
            Self::Nothing => 0,
            Self::Patch(_, bytes) | Self::Whole(bytes) => bytes.len() as u32,
        }
    }
}

/// Why records are stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// The owner wants this process to acknowledge them.
    Acknowledge(u64),
    /// They are the last of an epoch that is being ended, and are taken even by a disk that is full.
    Tail,
    /// They were released long ago.
    History,
}

/// A request to a holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "only `Status` and `Gaps` are made outside this crate")]
pub enum Request {
    /// Who is there?
    Hello,
    /// How is it doing? Gaps are counted within these positions.
    Status(Range<u64>),
    /// Is it at work as the owner? The answer comes after a second, or as soon as that ends.
    Watch { station: Station, term: Term },
    /// What has it heard, from a block on? With a term, the blocks before are released. It waits a moment
    /// to have heard those before `until`.
    Drafts { station: Station, term: Option<Term>, from: Block, until: Block },
    /// The bytes of each of these, if it has them.
    Fetch { station: Station, parts: Vec<Part> },
    /// Check and sync these.
    Seal { station: Station, epoch: u64, released: Block, records: Vec<Record>, purpose: Purpose },
    /// Acknowledge no more in this epoch, and list its last records.
    Fence { station: Station, epoch: u64 },
    /// A block as an epoch sealed it. Unless the asker knows that it is final, it waits a moment for its release.
    Read { station: Station, epoch: u64, block: Block, is_final: bool },
    /// Where are the gaps among these positions?
    Gaps { station: Station, within: Range<u64> },
    /// Which of these blocks does it have, as an epoch sealed them?
    Holdings { station: Station, epoch: u64, within: Range<Block> },
    /// Read the station's log again.
    Amended { station: Station },
    /// What has it been waiting for, as the owner? A reader that others may be made to lose samples for names its block.
    Why { station: Station, block: Option<Block> },
    /// Which epochs was its disk a holder of?
    Epochs { station: Station },
    /// The first samples among these positions that its listener has doubted.
    Aside { station: Station, within: Range<u64> },
    /// For which of those has the operator vouched?
    Accepted,
    /// The first of them among these positions.
    AcceptedAside { station: Station, within: Range<u64> },
    /// Other listeners have seen more of the station's clock.
    Rule { station: Station, ruling: Ruling },
    /// Copy these released blocks from a machine, unless newer ones would have to make room.
    Copy { station: Station, epoch: u64, blocks: Range<Block>, from: SocketAddr },
    /// What a holder with this draft needs, to have a released block as an epoch sealed it.
    Mend { station: Station, epoch: u64, block: Block, draft: Option<Digest> },
}

/// Who has answered a greeting.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub member: Member,
    /// Whether its disk can hold more.
    pub is_fit: bool,
    /// Whether its disk's last write, or the one under way, is too slow for the sky.
    pub is_slow: bool,
    pub room: Room,
    /// Whether its machine keeps being held up.
    pub is_starved: bool,
    /// The share of recent frames that it has missed, over all the antennas that it listens to.
    pub loss: f32,
}

/// A disk's last records of an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub member: Member,
    /// Whether it had anything of the station when its worker started.
    pub has_station: bool,
    pub released: Block,
    pub sealed: Vec<Block>,
}

/// What a holder has heard of a station.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Drafts {
    /// It will never hear more of the blocks before this one. Absent if it doesn't listen, or hears nothing.
    pub over: Option<Block>,
    /// It has drafted all that it is likely to hear before this block.
    pub heard: Block,
    /// The end of the last block that it has, or had no room for, before those that were asked for.
    pub heard_before: Block,
    /// The last run of blocks whose frames disagreed with the time of the other antennas that it hears.
    pub refused: Range<Block>,
    /// How it heard the last of those.
    pub refusal: Origin,
    /// Why it refused that.
    pub objection: Objection,
    /// Why it keeps the frames that it now does.
    pub belief: Option<Belief>,
    /// Why it kept those of the `digests` that are from before that, as far as it knows.
    pub former_beliefs: BTreeMap<Block, Belief>,
    /// How it heard those of the `digests` that it has drafted lately.
    pub origins: BTreeMap<Block, Origin>,
    /// How it chose, if it has two senders.
    pub choice: Option<Choice>,
    /// When its worker started.
    pub started: Block,
    /// How many blocks ago that was, whatever its clocks say.
    pub uptime: u64,
    /// Whether its time has been far from its machine's date for seconds.
    pub is_astray: bool,
    /// The first few from the block that was asked for.
    pub digests: BTreeMap<Block, Digest>,
    /// Further versions of those that have frames which they lack. An earlier life or epoch left them.
    pub others: Vec<(Block, Digest)>,
    /// The share of recent samples that it got only from the owner.
    pub lacking: f32,
    /// As [`Hello::loss`].
    pub loss: f32,
    pub room: Room,
    /// Whether its machine keeps being held up.
    pub is_starved: bool,
}

/// What more a disk can take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Room {
    #[default]
    Ample,
    /// Only what others have drafted. It drops what it hears itself.
    Reserve,
    /// No samples.
    None,
}

/// When, and by what time, a listener judged some frames.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Origin {
    pub ago: Duration,
    /// Whether two antennas agreed on that time, or one and the machine's date.
    pub is_confirmed: bool,
}

impl Drafts {
    /// Its belief, if that goes back to a block.
    pub fn belief_at(&self, block: Block) -> Option<Belief> {
        self.belief.filter(|it| it.since <= block)
    }

    /// Its draft of a block, if that is whole and its last word.
    pub fn whole(&self, block: Block) -> Option<&Digest> {
        self.digests.get(&block).filter(|it| it.gaps.is_empty() && self.over.is_none_or(|over| block < over))
    }
}

/// A holder's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "only `Status` and `Gaps` are read outside this crate")]
pub enum Reply {
    Hello(Hello),
    Status(HolderStatus),
    Drafts(Drafts),
    Parts(Vec<Option<Bytes>>),
    Record(Record),
    /// With how far its epoch is known to be released.
    Block {
        content: Option<Content>,
        released: Block,
    },
    Listing(Listing),
    Holdings(Vec<Range<Block>>),
    Done,
    NotYet,
    /// It lacks that, or its copy is damaged.
    Missing,
    /// Its disk has no room for now.
    Full,
    /// The epoch is over, for this holder.
    Fenced,
    Gaps(Gaps, Drops),
    Why(Option<String>),
    /// With how many blocks it has of each.
    Epochs(Member, BTreeMap<u64, u64>),
    /// With their position.
    Aside(u64, Bytes),
    /// With the stations that it hears, each with the statement by which it keeps its frames, unless it doubts them.
    Accepted(BTreeMap<Station, Vec<Range<u64>>>, BTreeMap<Station, Option<u64>>),
}

/// A station's gaps, from the position that was asked about.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gaps {
    /// The holder cannot tell from this position on.
    pub known_to: u64,
    /// Their length in all.
    pub bytes: u64,
    /// The positions of the first few hundred.
    pub ranges: Vec<Range<u64>>,
}

/// What a listener has lately heard of a station and not kept, which may explain a gap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Drops {
    /// How many packets.
    pub packets: u64,
    /// Why the last of them, or a whole draft.
    pub cause: Option<String>,
}

/// How a holder is doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HolderStatus {
    /// The index in the map's log up to which its listener has taken the map. The holder's host fills it in.
    pub followed: u64,
    /// What the journal may take of its disk.
    pub capacity_bytes: u64,
    /// How much of that it cannot free, since a job keeps it.
    pub kept_bytes: u64,
    /// The first block of the last segment that it has taken from an expendable job.
    pub expended_to: Block,
    /// What its stations add in a second.
    pub bytes_per_second: u64,
    /// The stations that it has held.
    pub stations: BTreeMap<Station, StationStatus>,
    /// See [`World::refusals`](crate::World::refusals).
    pub refusals: Drops,
}

impl HolderStatus {
    /// A request for these positions finds each station's oldest block, which takes a look at every seal.
    pub const WITH_OLDEST: Range<u64> = u64::MAX..u64::MAX;
}

/// What a holder knows of a station.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StationStatus {
    /// The block from which it lacks none, if it holds the station now. See [`HolderStatus::WITH_OLDEST`].
    pub oldest: Option<Block>,
    /// The blocks before this one are released.
    pub released: Block,
    /// The epoch in which it is at work as the owner, unless frames that were heard a while ago have yet to be released.
    pub current_in: Option<u64>,
    /// How often, as an owner, it has found what the listeners have heard and then released that. So once this has
    /// risen by two, all that they had heard before is released.
    pub laps: u64,
    /// As [`Gaps::known_to`].
    pub known_to: u64,
    /// As [`Gaps::bytes`].
    pub gap_bytes: u64,
    /// The gaps in the last seconds that it has released as the owner, and the length of those seconds, in bytes.
    pub recent_gaps: (u64, u64),
}
