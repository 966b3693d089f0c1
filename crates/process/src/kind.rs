//! The trait that a stage implements.
//!
//! The design is explained in `journal/decisions/process-api.md`.

use std::cell::Cell;
use std::time::Duration;

use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::engine::Ready;
use crate::{Codec, Damage, Declaration, Read, Reads, Result, Writes};

/// The circumstances in which a process starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// From the beginning, so all of its output is still to come. What is outside is from another job, or
    /// from an attempt that never reached a checkpoint.
    Fresh,
    /// From a checkpoint. What was written before the state was saved will not be written again.
    Restored,
    /// From the beginning, in `kahn reference`, which must leave the job's real output alone. What a sink
    /// writes to [`SAVED`](crate::SAVED) goes to that command's directory.
    Reference,
}

thread_local! {
    static HAS_USED_DEFAULT: Cell<bool> = const { Cell::new(false) };
}

/// Makes a call to some kind's [`Kind::open`], [`Kind::start`] or [`Kind::sync`], and tells whether the kind defines that method.
#[doc(hidden)]
pub fn is_defined(call: impl FnOnce() -> Result<()>) -> Result<bool> {
    HAS_USED_DEFAULT.set(false);
    call().map(|()| !HAS_USED_DEFAULT.get())
}

/// A kind of process. The implementing type holds the parameters, as they stand in a network file. It
/// may also hold tables and scratch space in `#[serde(skip)]` fields, but whatever one firing leaves for
/// the next belongs in [`Kind::State`].
///
/// A kind must be deterministic: the tokens that it writes depend only on its parameters and the tokens
/// that it has read. After a crash it is restored on another machine and writes them again.
pub trait Kind: Serialize + DeserializeOwned + JsonSchema + Send + 'static {
    /// The `kind` in a network file.
    const NAME: &'static str;

    /// Raise this when the kind's output or the layout of its state changes. A job never runs with another
    /// version than it was submitted with, even when the user accepts a new build.
    const VERSION: u32 = 1;

    /// Set this if every firing reads one token from the only input, calls [`Kind::edit`] on it, and writes
    /// it to the only output. The runtime may then edit tokens without firing for each.
    const EDITS_IN_PLACE: bool = false;

    /// Lossless codes for some outputs' tokens, used where they go to another machine. Queues still count their
    /// plain size. Raise [`Kind::VERSION`] when a code changes.
    const CODECS: &'static [Codec] = &[];

    /// The parameters that `kahn set` may change while the job runs. The process is then opened afresh with its new
    /// parameters and its present state, as after a restore. So the state must suit any values.
    const SETTINGS: crate::Settings = crate::Settings::NONE;

    /// Set this if the state tells where in its streams the process is, so that its output would be for the wrong time
    /// if it began anywhere but at their start. A mend then never starts it from its first state.
    const KEEPS_TIME: bool = false;

    /// Set this if its output comes from code that [`Kind::VERSION`] does not cover, such as a user's program. Like a
    /// user's kind, it is then never replayed in a way that cannot be checked.
    const RUNS_OTHER_CODE: bool = false;

    /// Set this if it has [`Kind::fire_batch`].
    #[doc(hidden)]
    const FIRES_IN_BATCHES: bool = false;

    /// What a checkpoint saves. A process starts from the default.
    type State: Default + Serialize + DeserializeOwned + Send;

    /// What [`Kind::read`] hands to [`Kind::fire`].
    type Input: Send;

    /// Checks the parameters, and declares ports, memory and cost. It runs for every process of a network
    /// on one thread, so it should be quick.
    fn declare(&self, declare: &mut Declaration) -> Result<()>;

    /// Builds tables or opens files, before the process first reads on a worker.
    fn open(&mut self) -> Result<()> {
        HAS_USED_DEFAULT.set(true);
        Ok(())
    }

    /// Called after [`Kind::open`], once the state is in place. A sink that writes outside the store opens
    /// its output here, since what it must do with earlier contents depends on `start`.
    fn start(&mut self, _state: &Self::State, _start: Start) -> Result<()> {
        HAS_USED_DEFAULT.set(true);
        Ok(())
    }

    /// Reads one firing's tokens, in any order, which may depend on their contents. If a read blocks, this
    /// is called again from the start when the token has come, so leave the computing to `fire`.
    fn read(&self, state: &Self::State, reads: &mut Reads) -> Read<Self::Input>;

    /// Computes and writes. An error or a panic fails the job, with the name of the process.
    fn fire(&mut self, state: &mut Self::State, input: Self::Input, writes: &mut Writes) -> Result<()>;

    /// For a kind whose every call is dear: does any number of its next firings at once. After none, `read` and `fire` do one.
    #[doc(hidden)]
    fn fire_batch(&mut self, _state: &mut Self::State, _ready: &mut Ready) -> Result<()> {
        Ok(())
    }

    /// For such a kind: the time that its calls have taken besides their firings, since this was last asked.
    #[doc(hidden)]
    fn take_overhead(&mut self) -> Duration {
        Duration::ZERO
    }

    /// See [`Kind::EDITS_IN_PLACE`]. The bytes may have any alignment.
    fn edit(&mut self, _state: &mut Self::State, _token: &mut [u8]) {
        unimplemented!("a kind that sets EDITS_IN_PLACE must have `edit`")
    }

    /// For a paced source: the next firing waits until this long after the job first started.
    fn due(&self, _state: &Self::State) -> Option<Duration> {
        None
    }

    /// The seconds of signal in each token of its last output, if that is always exactly the same. A paced or live job
    /// then shows how long after their samples these tokens are written.
    fn step(&self) -> Option<f64> {
        None
    }

    /// Whether this is a cheap moment to save the state, such as just after an accumulator was emptied.
    /// A checkpoint waits a while for one.
    fn is_cheap_to_save(&self, _state: &Self::State) -> bool {
        true
    }

    /// For a source that plays zeros for what its input lacks. The job logs a `gap` event at the first, at each tenfold
    /// increase, and at the source's end.
    fn damage(&self, _state: &Self::State) -> Option<Damage> {
        None
    }

    /// For a kind that [runs other code](Kind::RUNS_OTHER_CODE): the memory that this has taken beyond its declaration.
    #[doc(hidden)]
    fn undeclared_bytes(&self) -> u64 {
        0
    }

    /// Whether a state is known to hold nothing, even if it is not saved as the first one is.
    #[doc(hidden)]
    fn is_blank(&self, _state: &Self::State) -> bool {
        size_of::<Self::State>() == 0
    }

    /// For a join that may hold tokens in its state: the inputs whose end it has found, and which it will not read again.
    #[doc(hidden)]
    fn ended_inputs(&self, _state: &Self::State) -> Vec<usize> {
        vec![]
    }

    /// For a sink that writes outside the store: how much of what earlier runs have put there it has yet to write
    /// again, in any unit. No `set`, `stop` or mend takes effect until this is 0, after which it is not asked again.
    fn left_to_replay(&self, _state: &Self::State) -> u64 {
        0
    }

    /// For a sink that uses `left_to_replay`: whether the [job](crate::engine::JobRun::job) has put more in its output
    /// than this state has, or `None` if that cannot be seen from here. A mend asks on the client, with no `open` or `start`.
    /// The [current run](crate::engine::Scope::run) is then the job's last, which may be cut off and must write no more.
    fn has_gone_beyond(&self, _state: &Self::State, _job: &str) -> Option<bool> {
        Some(false)
    }

    /// For a sink that goes on in [its file](Declaration::writes_file) from an offset in its state: that offset. A mend
    /// gives it as the seam, and takes another path to mean that the file has been moved there.
    fn offset_in_file(&self, _state: &Self::State) -> Option<u64> {
        None
    }

    /// For a sink that writes outside the store: makes all that it has written durable. It is called
    /// before the state is saved and before the process ends.
    fn sync(&mut self, _state: &Self::State) -> Result<()> {
        HAS_USED_DEFAULT.set(true);
        Ok(())
    }
}
