//! The kinds that simulated networks use, each wrapped so that its firings take virtual time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use kahn_kinds as general;
use kahn_process::Registry;
use kahn_process::prelude::*;
use kahn_protocol::ledger::RunId;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, Time};

pub static REGISTRY: LazyLock<Arc<Registry>> = LazyLock::new(|| {
    let mut registry = Registry::default();
    macro_rules! add {
        ($($kind:ident)*) => { $(registry.add::<Timed<general::$kind>>();)* };
    }
    add!(Count Random Live Map Add Zip Filter Slice Repeat Sink Tail Fork Deal Switch Gather Select Merge);
    let fork = *registry.get("fork").expect("it has just been added");
    registry.add_entry(kahn_process::KindEntry { name: "users_fork", runs_other_code: true, ..fork });
    registry.add::<Timed<Trailer>>();
    registry.add::<Timed<Churn>>().add::<Timed<LiveFork>>().mark_built_in().add::<Outside>().trust_all();
    Arc::new(registry)
});

thread_local! {
    /// A kind cannot be handed a context, and a seed runs on one thread.
    pub static METER: RefCell<Meter> = RefCell::default();
    /// What [`Outside`] sinks have done, by job and process.
    pub static OUTSIDE: RefCell<BTreeMap<[usize; 2], Rows>> = RefCell::default();
    /// When their destination fails them.
    pub static OUTAGES: RefCell<Outages> = RefCell::default();
}

/// The temporary errors of [`Outside`] sinks.
#[derive(Default)]
pub struct Outages {
    pub now: Time,
    /// In each of these spans, one call in so many fails.
    pub spans: Vec<(std::ops::Range<Time>, u64)>,
    pub calls: u64,
    pub has_failed: bool,
}

fn reach_destination() -> Result<()> {
    OUTAGES.with_borrow_mut(|Outages { now, spans, calls, has_failed }| {
        *calls += 1;
        let fails = spans.iter().any(|(span, every)| span.contains(now) && calls.is_multiple_of(*every));
        *has_failed |= fails;
        if fails { Err(anyhow::anyhow!("a simulated outage").context(Temporary)) } else { Ok(()) }
    })
}

/// Counts firings, and the virtual time that they take.
#[derive(Clone, Default)]
pub struct Meter {
    /// By job and process.
    pub paces: Vec<Vec<Pace>>,
    pub spent: Time,
    /// The run that is firing.
    pub run: RunId,
    /// The part of its time that the machine which is firing does not get.
    pub withheld: f64,
    /// The next process to finish a read phase panics there.
    pub has_mishap: bool,
    /// Whether a thread other than the lane's may be the one that is calling the shard.
    pub is_foreign_thread: bool,
}

/// What such a panic says.
pub const MISHAP: &str = "a simulated mishap";

/// How long one process's firings take.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    pub firing_time: Time,
    /// One firing, by number, that takes this much longer.
    pub nap: Option<(u64, Time)>,
    /// Its firings in the reference run.
    pub needed: u64,
    /// Its firings since the job last started.
    pub fired: u64,
    /// The run that it started in then, and the firings of those before it, which may live on in a partition.
    pub run: RunId,
    pub fired_earlier: u64,
    /// The last run that tries each of its firings on a copy first.
    pub tried_in: RunId,
}

impl Pace {
    pub fn start(&mut self, run: RunId) {
        if run >= self.run {
            (self.run, self.fired_earlier) = (run, std::mem::take(&mut self.fired));
        }
    }

    /// A process that goes far past what is needed of it tires, or endless work would cost endless steps.
    fn fire(&mut self, run: RunId) -> Time {
        let fired = if run < self.run { &mut self.fired_earlier } else { &mut self.fired };
        *fired += 1;
        let real = if run == self.tried_in && run > 0 { *fired / 2 } else { *fired };
        let fatigue = (real.saturating_sub(self.needed + 100) * 20 * MICROSECOND).min(20 * MILLISECOND);
        let nap = self.nap.take_if(|(firing, _)| firing == fired).map_or(0, |(_, length)| length);
        self.firing_time.max(fatigue) + nap
    }
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[schemars(inline)]
struct Timed<K> {
    /// The job's index, and the process's in its graph.
    id: [usize; 2],
    #[serde(default)]
    may_wait: f64,
    /// Only the planner reads this.
    #[serde(default)]
    pace: Option<f64>,
    #[serde(default)]
    step_seconds: Option<f64>,
    #[serde(flatten)]
    kind: K,
}

fn check_thread() {
    assert!(!METER.with_borrow(|meter| meter.is_foreign_thread), "a kind's code runs on a foreign thread");
}

impl<K> Timed<K> {
    fn take_time(&self) {
        check_thread();
        METER.with_borrow_mut(|meter| {
            meter.spent +=
                (meter.paces[self.id[0]][self.id[1]].fire(meter.run) as f64 / (1.0 - meter.withheld)) as Time
        });
    }
}

impl<K: Kind> Kind for Timed<K> {
    const NAME: &str = K::NAME;
    const EDITS_IN_PLACE: bool = K::EDITS_IN_PLACE;
    const CODECS: &[Codec] = K::CODECS;
    const SETTINGS: Settings = K::SETTINGS;
    type State = K::State;
    type Input = K::Input;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.may_wait = self.may_wait;
        self.kind.declare(declare)
    }

    fn open(&mut self) -> Result<()> {
        check_thread();
        self.kind.open()
    }

    fn read(&self, state: &K::State, reads: &mut Reads) -> Read<K::Input> {
        check_thread();
        let input = self.kind.read(state, reads)?;
        if METER.with_borrow_mut(|meter| std::mem::take(&mut meter.has_mishap)) {
            std::panic::resume_unwind(Box::new(MISHAP));
        }
        Ok(input)
    }

    fn fire(&mut self, state: &mut K::State, input: K::Input, writes: &mut Writes) -> Result<()> {
        self.take_time();
        self.kind.fire(state, input, writes)
    }

    fn edit(&mut self, state: &mut K::State, token: &mut [u8]) {
        self.take_time();
        self.kind.edit(state, token)
    }

    fn due(&self, state: &K::State) -> Option<Duration> {
        check_thread();
        self.kind.due(state)
    }

    fn step(&self) -> Option<f64> {
        self.step_seconds
    }

    fn is_cheap_to_save(&self, state: &K::State) -> bool {
        check_thread();
        self.kind.is_cheap_to_save(state)
    }

    fn sync(&mut self, state: &K::State) -> Result<()> {
        check_thread();
        self.kind.sync(state)
    }
}

/// One sink's bytes outside the store, and the most of them that any run has synced.
#[derive(Default)]
pub struct Rows {
    pub written: Vec<u8>,
    pub synced: usize,
}

/// A user's sink, which also writes its bytes at their position outside the store. No run may write others there.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Outside {
    #[serde(flatten)]
    sink: Timed<general::Sink>,
    #[serde(skip)]
    is_real: bool,
}

impl Kind for Outside {
    const NAME: &str = "outside";
    type State = usize;
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        self.sink.declare(declare)
    }

    fn start(&mut self, &position: &usize, start: Start) -> Result<()> {
        self.is_real = start != Start::Reference;
        if self.is_real {
            reach_destination()?;
            let synced =
                OUTSIDE.with_borrow(|outside| outside.get(&self.sink.id).map_or(0, |rows| rows.synced));
            assert!(position <= synced, "a sink goes on from beyond what it has synced");
        }
        Ok(())
    }

    fn read(&self, _: &usize, reads: &mut Reads) -> Read<Token> {
        self.sink.read(&(), reads)
    }

    fn fire(&mut self, position: &mut usize, token: Token, writes: &mut Writes) -> Result<()> {
        if self.is_real {
            OUTSIDE.with_borrow_mut(|outside| {
                let Rows { written, .. } = outside.entry(self.sink.id).or_default();
                let known = written[*position..].len().min(token.len());
                assert!(written[*position..][..known] == token[..known], "a sink writes other bytes outside");
                written.extend_from_slice(&token[known..]);
            });
            reach_destination()?;
        }
        *position += token.len();
        self.sink.fire(&mut (), token, writes)
    }

    fn sync(&mut self, &position: &usize) -> Result<()> {
        if self.is_real {
            reach_destination()?;
            OUTSIDE.with_borrow_mut(|outside| {
                let Rows { synced, .. } = outside.entry(self.sink.id).or_default();
                *synced = position.max(*synced);
            });
        }
        Ok(())
    }
}

/// Reads and writes several tokens of many sizes in one firing. How many, and on which ports, depends on
/// everything that it has read.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Churn {
    /// The most tokens that a firing reads from each input.
    reads: u32,
    /// The most tokens that a firing writes to each output.
    writes: u32,
    /// The longest token that it writes.
    size: usize,
}

impl Churn {
    const IN: In = In::new(0, "in");
    const OUT: Out = Out::new(0, "out");
}

impl Kind for Churn {
    const NAME: &str = "churn";
    /// A token that starts with a zero loses that byte. So some are packed, and most are not.
    const CODECS: &[Codec] = &[Codec {
        outputs: 0..2,
        pack: |token, packed| packed.extend(token.strip_prefix(&[0]).unwrap_or(token)),
        unpack: |packed, token| token[1..].copy_from_slice(packed),
    }];
    type State = u64;
    type Input = u64;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input_row(Self::IN, declare.connected.inputs).tokens(self.reads);
        declare.output_row(Self::OUT, declare.connected.outputs, Size::AtMost(self.size)).tokens(self.writes);
        Ok(())
    }

    fn read(&self, state: &u64, reads: &mut Reads) -> Read<u64> {
        let mut random = fastrand::Rng::with_seed(*state);
        for _ in 0..random.u32(1..=self.reads) {
            let (inputs, first) = (reads.input_count(), random.usize(..reads.input_count()));
            for port in first..first + inputs {
                let token = reads.read(Self::IN.nth(port % inputs))?;
                random = fastrand::Rng::with_seed(random.u64(..) ^ u64::from(crc32fast::hash(&token)));
            }
        }
        Ok(random.u64(..))
    }

    fn fire(&mut self, state: &mut u64, seed: u64, writes: &mut Writes) -> Result<()> {
        let mut random = fastrand::Rng::with_seed(seed);
        for port in 0..writes.output_count() {
            for _ in 0..random.u32(..=self.writes) {
                let mut token = Token::zeroed(random.usize(..=self.size));
                random.fill(token.make_mut());
                writes.write(Self::OUT.nth(port), token);
            }
        }
        *state = random.u64(..);
        Ok(())
    }

    fn is_cheap_to_save(&self, state: &u64) -> bool {
        !state.is_multiple_of(8)
    }
}

/// A live source that writes each word to all of its outputs, as a user's may.
#[derive(Serialize, Deserialize, JsonSchema)]
struct LiveFork {}

impl LiveFork {
    const OUT: Out = Out::new(0, "out");
}

impl Kind for LiveFork {
    const NAME: &str = "live_fork";
    type State = ();
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.live(8);
        declare.output_row(Self::OUT, declare.connected.outputs, Size::AtMost(8));
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token> {
        reads.read(kahn_process::FED)
    }

    fn fire(&mut self, (): &mut (), token: Token, writes: &mut Writes) -> Result<()> {
        (0..writes.output_count()).for_each(|port| writes.write(Self::OUT.nth(port), token.clone()));
        Ok(())
    }
}

/// Writes the numbers of its first `take` tokens. If its input ends with fewer than `whole`, it then writes how many there were.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Trailer {
    take: u64,
    whole: u64,
}

impl Trailer {
    const IN: In = In::new(0, "in");
    const OUT: Out = Out::new(0, "out");
}

impl Kind for Trailer {
    const NAME: &str = "trailer";
    /// The tokens that it has read, and whether it has seen their end.
    type State = (u64, bool);
    type Input = Option<Token>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.output(Self::OUT, Size::AtMost(8));
        Ok(())
    }

    fn read(&self, &(_, has_ended): &(u64, bool), reads: &mut Reads) -> Read<Option<Token>> {
        if has_ended { reads.end() } else { reads.read_or_none(Self::IN) }
    }

    fn fire(&mut self, state: &mut (u64, bool), token: Option<Token>, writes: &mut Writes) -> Result<()> {
        let (count, has_ended) = state;
        if *count < if token.is_some() { self.take } else { self.whole } {
            let mut written = Token::zeroed(8);
            written.make_mut().copy_from_slice(&count.to_le_bytes());
            writes.write(Self::OUT, written);
        }
        (*count, *has_ended) = (*count + 1, token.is_none());
        Ok(())
    }
}
