//! Kinds that pass on tokens from several inputs.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use kahn_process::prelude::*;

use crate::params::{PASSED_ON, Turn, ports_for};
use crate::words::value;

/// The inputs still to be read: at first each in order, and then those that are put back.
#[derive(Default, Serialize, Deserialize)]
pub struct Waiting {
    started: usize,
    again: VecDeque<usize>,
}

impl Waiting {
    /// The most memory for each input, in a deque that has just doubled.
    const BYTES_PER_INPUT: usize = 2 * size_of::<usize>();

    /// A [`Gather`] adds this to `started` after its first round, so that it can tell an input that a mend has added.
    const WENT_ROUND: usize = 1 << (usize::BITS - 1);

    /// The inputs that are new since the first round.
    #[inline(always)]
    fn added(&self, inputs: usize) -> std::ops::Range<usize> {
        self.started.checked_sub(Self::WENT_ROUND).unwrap_or(inputs)..inputs
    }

    /// Earlier builds left no mark. But in the first round, those that are put back are in order and have no turn.
    #[inline(always)]
    fn has_gone_round_unmarked(&self, turn: &Option<Turn>, inputs: usize) -> bool {
        self.started < inputs
            && (self.again.front() > self.again.back()
                || turn.as_ref().is_some_and(|turn| turn.port != self.started))
    }

    /// Gives them their turns after the highest of the others.
    #[cold]
    fn admit(&mut self, inputs: usize) {
        let highest = self.again.iter().enumerate().max_by_key(|&(_, port)| port);
        let later = self.again.split_off(highest.map_or(0, |(place, _)| place + 1));
        self.again.extend(self.added(inputs).chain(later));
        self.started = Self::WENT_ROUND + inputs;
    }

    #[inline(always)]
    fn first(&self, inputs: usize) -> Option<usize> {
        if self.started < inputs { Some(self.started) } else { self.again.front().copied() }
    }

    #[inline(always)]
    fn remove(&mut self, first: usize) {
        if first == self.started {
            self.started += 1;
        } else {
            self.again.pop_front();
        }
    }
}

/// Passes tokens from each input in turn. It passes over an input that has ended, and ends when all have.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Gather {
    /// How many tokens each input gives in its turn. Without it, one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub counts: Vec<u64>,
}

impl Gather {
    /// The first of the inputs.
    pub const IN: In = In::new(0, "in");
    /// The tokens.
    pub const OUT: Out = Out::new(0, "out");
}

impl Kind for Gather {
    const NAME: &str = "gather";
    /// The inputs that have not ended, and the turn of the first if it has begun.
    type State = (Waiting, Option<Turn>);
    /// An input, what it gave, and the number of inputs.
    type Input = (usize, Option<Token>, usize);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let inputs = ports_for(&self.counts, declare.connected.inputs, "input")?;
        declare.input_row(Self::IN, inputs);
        declare.output(Self::OUT, PASSED_ON);
        declare.state_bytes = inputs * Waiting::BYTES_PER_INPUT;
        Ok(())
    }

    #[inline(always)]
    fn read(&self, (waiting, turn): &Self::State, reads: &mut Reads) -> Read<Self::Input> {
        let inputs = reads.input_count();
        let known = if waiting.has_gone_round_unmarked(turn, inputs) { waiting.started } else { inputs };
        let Some(port) = waiting.first(known).or_else(|| waiting.added(inputs).next()) else {
            return reads.end();
        };
        Ok((port, reads.read_or_none(Self::IN.nth(port))?, inputs))
    }

    #[inline(always)]
    fn fire(
        &mut self,
        state: &mut Self::State,
        (port, token, inputs): Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        let (waiting, turn) = state;
        if waiting.has_gone_round_unmarked(turn, inputs) {
            waiting.started += Waiting::WENT_ROUND;
        }
        if !waiting.added(inputs).is_empty() {
            waiting.admit(inputs);
        }
        if let Some(token) = token {
            writes.write(Self::OUT, token);
            if !turn.get_or_insert(Turn::of(port)).count(&self.counts) {
                return Ok(());
            }
            waiting.again.push_back(port);
        }
        waiting.remove(port);
        if waiting.started == inputs {
            waiting.started += Waiting::WENT_ROUND;
        }
        *turn = None;
        Ok(())
    }
}

/// Reads a control token, then passes one token from the input that its value names, modulo their number.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Select {}

impl Select {
    /// Where each token comes from.
    pub const CONTROL: In<u64> = In::new(0, "control");
    /// The first of the inputs to choose from.
    pub const IN: In = In::new(1, "in");
    /// The tokens.
    pub const OUT: Out = Out::new(0, "out");
}

impl Kind for Select {
    const NAME: &str = "select";
    type State = ();
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::CONTROL);
        declare.input_row(Self::IN, declare.connected.inputs.max(2) - 1);
        declare.output(Self::OUT, Size::LikeInputs { first: 1 });
        Ok(())
    }

    #[inline(always)]
    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token> {
        let choice = value(&reads.read(Self::CONTROL)?) % (reads.input_count() as u64 - 1);
        reads.read(Self::IN.nth(choice as usize))
    }

    #[inline(always)]
    fn fire(&mut self, (): &mut (), token: Token, writes: &mut Writes) -> Result<()> {
        writes.write(Self::OUT, token);
        Ok(())
    }
}

/// Merges streams in order of value. Of tokens that tie on different inputs, only the first is passed.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Merge {}

/// The tokens that a [`Merge`] holds.
#[derive(Default, Serialize, Deserialize)]
pub struct Held {
    /// The inputs that have not ended, and for which it holds no token.
    waiting: Waiting,
    /// The value and the input of each token.
    order: BinaryHeap<Reverse<(u64, usize)>>,
    /// By input.
    tokens: Vec<Token<u64>>,
}

impl Merge {
    /// The first of the inputs.
    pub const IN: In<u64> = In::new(0, "in");
    /// The tokens.
    pub const OUT: Out<u64> = Out::new(0, "out");
}

impl Kind for Merge {
    const NAME: &str = "merge";
    type State = Held;
    /// An input, what it gave, and the number of inputs.
    type Input = (usize, Option<Token<u64>>, usize);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let inputs = declare.connected.inputs.max(1);
        declare.input_row(Self::IN, inputs);
        declare.output(Self::OUT, PASSED_ON);
        declare.state_bytes = inputs * (Waiting::BYTES_PER_INPUT + 2 * size_of::<(u64, usize, Token)>());
        declare.holds_input_tokens = true;
        Ok(())
    }

    #[inline(always)]
    fn read(&self, held: &Held, reads: &mut Reads) -> Read<Self::Input> {
        let inputs = reads.input_count();
        let Some(port) = held.waiting.first(inputs) else { return reads.end() };
        Ok((port, reads.read_or_none(Self::IN.nth(port))?, inputs))
    }

    #[inline(always)]
    fn fire(
        &mut self,
        held: &mut Held,
        (port, token, inputs): Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        held.waiting.remove(port);
        let mut new = token.map(|token| {
            if held.tokens.len() < inputs {
                held.tokens.resize_with(inputs, Token::default);
            }
            let key = (value(&token), port);
            held.tokens[port] = token;
            key
        });
        if held.waiting.first(inputs).is_some() {
            held.order.extend(new.map(Reverse));
            return Ok(());
        }
        // Swapping with the top of the heap is half the work of a push and a pop.
        match (&mut new, held.order.peek().copied()) {
            (Some(new), Some(Reverse(top))) if top < *new => {
                *held.order.peek_mut().expect("it has a top") = Reverse(std::mem::replace(new, top));
            }
            (Some(_), _) => {}
            (None, _) => new = held.order.pop().map(|Reverse(top)| top),
        }
        let Some((least, first)) = new else { return Ok(()) };
        writes.write(Self::OUT, std::mem::take(&mut held.tokens[first]));
        held.waiting.again.push_back(first);
        while let Some(&Reverse((value, port))) = held.order.peek()
            && value == least
        {
            held.order.pop();
            held.tokens[port] = Token::default();
            held.waiting.again.push_back(port);
        }
        Ok(())
    }

    fn ended_inputs(&self, held: &Held) -> Vec<usize> {
        let holding = held.order.iter().map(|Reverse((_, port))| port);
        let open = std::collections::BTreeSet::from_iter(holding.chain(&held.waiting.again));
        (0..held.waiting.started).filter(|port| !open.contains(port)).collect()
    }
}
