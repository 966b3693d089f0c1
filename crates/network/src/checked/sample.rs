//! A process's first tokens, and a trial of its kind on them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kahn_process::engine::{Ports, Queue};
use kahn_process::{Declaration, KindEntry, Params, PortCounts, Result, Role, Size, Token};

use crate::Trial;
use crate::trial::tokens_of;

/// So many processes of one kind are sampled on a worker, which bounds the time and the memory.
const SAMPLES_OF_A_KIND: usize = 2;
const MOST_TOKENS: usize = 2048;
/// For the tokens that are copied, and for those that one run of a trial writes.
const TOKEN_BYTES: usize = 1 << 20;
/// A trial's process and tokens are outside the worker's budget, so a larger kind has none.
const TRIAL_BYTES: usize = 8 << 20;
const FEWEST_FIRINGS: u64 = 4;
/// About how long one run of a trial takes.
const RUN_TIME: Duration = Duration::from_millis(30);
/// A trial holds up a checkpoint, so there is none if opening or one firing takes longer.
const SLOWEST_STEP: Duration = Duration::from_millis(200);

/// Each sample holds a clone of its kind's.
static TAKEN: Mutex<BTreeMap<&str, Arc<()>>> = Mutex::new(BTreeMap::new());

pub(super) struct Sample {
    kind: KindEntry,
    params: Params,
    inputs: Vec<Input>,
    outputs: usize,
    room: (usize, usize),
    firings: u64,
    /// How many firings it had at the last trial.
    tried_at: u64,
    /// The time in those firings.
    pub busy: Duration,
    /// The time in `open`, if the kind has one.
    pub opening: Option<Duration>,
    _taken: Arc<()>,
}

#[derive(Clone, Default)]
struct Input {
    tokens: Vec<Token>,
    /// A trial gets only tokens that the process has read, so it hangs no sooner than the process would.
    read: u64,
}

impl Sample {
    pub fn new(kind: &KindEntry, params: Params) -> Option<Self> {
        let taken = TAKEN.lock().expect("nothing panics with it").entry(kind.name).or_default().clone();
        (Arc::strong_count(&taken) <= SAMPLES_OF_A_KIND + 1).then(|| Self {
            kind: *kind,
            params,
            inputs: vec![],
            outputs: 0,
            room: (MOST_TOKENS, TOKEN_BYTES),
            firings: 0,
            tried_at: 0,
            busy: Duration::ZERO,
            opening: None,
            _taken: taken,
        })
    }

    /// Any start of each input makes a fair trial, so copying may stop anywhere.
    pub fn copy_tokens(&mut self, queues: &[Queue], ports: &Ports) {
        self.inputs.resize(ports.inputs.len().min(MOST_TOKENS), Input::default());
        let share = MOST_TOKENS / self.inputs.len().max(1);
        let (tokens, bytes) = &mut self.room;
        for (input, port) in self.inputs.iter_mut().zip(&ports.inputs).take(*tokens) {
            let (queue, next) = (&queues[port.queue], input.tokens.len() as u64);
            let end = queue.pushed().min(share as u64);
            if (queue.head()..end).contains(&next) {
                for token in queue.copy(next, end, 0, *bytes as u64).runs().flat_map(tokens_of) {
                    (*tokens, *bytes) = (*tokens - 1, *bytes - token.len());
                    input.tokens.push(token);
                }
            }
        }
    }

    pub fn note_progress(&mut self, queues: &[Queue], ports: &Ports) {
        (self.firings, self.outputs) = (ports.firings(), ports.outputs.len());
        self.inputs
            .iter_mut()
            .zip(&ports.inputs)
            .for_each(|(input, port)| input.read = queues[port.queue].head());
    }

    /// Holds a trial whenever the firings have doubled. Returns the sample if it is still of use.
    pub fn try_out(mut self) -> Result<Option<Self>> {
        if self.firings <= 2 * self.tried_at {
            return Ok(Some(self));
        }
        self.tried_at = self.firings;
        let connected = PortCounts { inputs: self.inputs.len(), outputs: self.outputs };
        let declaration = (self.kind.declare)(&self.params, connected).ok();
        let Some(most_firings) = declaration.and_then(|declared| self.affordable_firings(&declared)) else {
            return Ok(None);
        };
        // Half of the firings are left for what the process does when its inputs end.
        let share = (most_firings / 2).div_ceil(self.inputs.len().max(1) as u64);
        let tokens =
            |input: &Input| input.tokens.iter().take(input.read.min(share) as usize).cloned().collect();
        let trial = Trial::of_entry(self.kind, self.params.clone(), self.inputs.iter().map(tokens).collect());
        trial.outputs(self.outputs).most_firings(most_firings.min(2 * self.firings + 2)).check_briefly()?;
        Ok((self.firings < most_firings).then_some(self))
    }

    /// `None` if a trial would cost too much, or might do harm.
    fn affordable_firings(&self, declared: &Declaration) -> Option<u64> {
        let longest = self.inputs.iter().flat_map(|input| &input.tokens).map(|token| token.len()).max();
        let written = declared.outputs.iter().map(|output| {
            let bytes = match output.size {
                Size::Exactly(bytes) | Size::AtMost(bytes) => bytes,
                Size::LikeInputs { .. } => longest.unwrap_or(0),
            };
            let tokens = output.row.unwrap_or(1).saturating_mul(output.tokens as usize);
            tokens.saturating_mul(bytes + size_of::<Token>())
        });
        let written = written.fold(1, usize::saturating_add);
        let least_written = written.saturating_mul(FEWEST_FIRINGS as usize);
        let memory = [declared.state_bytes, declared.table_bytes, declared.scratch_bytes, least_written];
        let firing = self.busy.div_f64(self.firings as f64).max(Duration::from_nanos(1));
        // A sink that opens something, or saves next to nothing, is likely to write outside even without a `sync`.
        let may_write_outside = declared.role == Role::Sink
            && (self.opening.is_some()
                || matches!(declared.outputs[0].size, Size::AtMost(..=1) | Size::Exactly(..=1)));
        let is_affordable = memory.into_iter().fold(0, usize::saturating_add) <= TRIAL_BYTES
            && firing.max(self.opening.unwrap_or_default()) <= SLOWEST_STEP;
        let firings =
            (RUN_TIME.div_duration_f64(firing) as usize).min(TOKEN_BYTES / written).min(2 * MOST_TOKENS);
        (is_affordable && !may_write_outside).then_some(FEWEST_FIRINGS.max(firings as u64))
    }
}
