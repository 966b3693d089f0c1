//! The tokens that a user's sink may read, since the log has them.
//!
//! Whatever any run of the sink writes outside the store then follows from tokens that every later run must repeat
//! before it is stopped or changed. So a run that has been replaced can only write the same again.

use kahn_protocol::ledger::Consumed;

use super::Channels;
use super::consumed::InputSum;
use super::outside::Diverged;
use crate::index::QueueIndex;

/// A sink asks for this many times what it has read since it last asked, so a later run has little to wait for.
const GROWTH: u64 = 4;

/// Each list is by port.
pub(super) struct Permitted {
    until: Vec<u64>,
    /// What earlier runs were permitted, unless this one began beyond that.
    earlier: Option<Vec<u64>>,
    /// Where it stood when it last asked, and how far ahead of that it would have liked to read.
    asked: Vec<(u64, u64)>,
}

impl Channels {
    fn permitted(&self, output: QueueIndex) -> Option<(&InputSum, &Permitted)> {
        let input = self.ends[output].sink()?.input_sum.as_deref()?;
        Some((input, input.permitted.as_ref()?))
    }

    /// For a sink that has just started.
    pub fn require_permits(&mut self, output: QueueIndex) {
        if let Some(input) = self.input_sum(output) {
            let until = Vec::from_iter(input.inputs.iter().map(|&(_, summed)| summed));
            let asked = until.iter().map(|&position| (position, 0)).collect();
            let earlier = input.logged.as_ref().map(|logged| logged.positions.clone());
            input.permitted = Some(Permitted { until, earlier, asked });
        }
    }

    pub fn needs_permits(&self, output: QueueIndex) -> bool {
        self.permitted(output).is_some()
    }

    /// The firings that cannot read a token which the log lacks.
    pub fn firings_permitted(&self, output: QueueIndex) -> u64 {
        let Some((input, permitted)) = self.permitted(output) else { return u64::MAX };
        let firings = |(&(index, _), &until): (&(QueueIndex, u64), &u64)| {
            let (queue, each) = (&self.queues[index], self.ends[index].footprint.read_tokens);
            let tokens = until.saturating_sub(queue.head());
            (queue.readable() > tokens).then(|| tokens / u64::from(each.max(1)))
        };
        input.inputs.iter().zip(&permitted.until).filter_map(firings).min().unwrap_or(u64::MAX)
    }

    /// What the log must have, for a sink to read on.
    pub fn claim_input(&mut self, output: QueueIndex) -> Result<Consumed, Diverged> {
        let (input, permitted) = self.permitted(output).expect("it needs permits");
        let wish = |(&(index, _), &(stood, wished)): (&(QueueIndex, u64), &(u64, u64))| {
            let head = self.queues[index].head();
            (head, (GROWTH * (head - stood)).max(wished / 2))
        };
        let asked = Vec::from_iter(input.inputs.iter().zip(&permitted.asked).map(wish));
        self.sum_ahead(output, |port, read_tokens| asked[port].1.max(read_tokens))?;
        let input = self.input_sum(output).as_mut().expect("it is checked");
        input.permitted.as_mut().expect("it needs permits").asked = asked;
        Ok(input.claim())
    }

    pub fn permit(&mut self, output: QueueIndex, positions: Vec<u64>) {
        if let Some(permitted) = self.input_sum(output).as_mut().and_then(|input| input.permitted.as_mut()) {
            permitted.until = positions;
        }
    }

    /// Compares what has arrived with the log, since a sink may not read all that an earlier run was permitted.
    pub fn check_permitted(&mut self, output: QueueIndex) -> Result<(), Diverged> {
        let Some((InputSum { logged: Some(logged), inputs, .. }, _)) = self.permitted(output) else {
            return Ok(());
        };
        let left = |(&(index, _), until): (&(QueueIndex, u64), &u64)| {
            until.saturating_sub(self.queues[index].head())
        };
        let left = Vec::from_iter(inputs.iter().zip(&logged.positions).map(left));
        self.sum_ahead(output, |port, _| left[port]).map(drop)
    }

    /// The tokens that an earlier run may have read, and this one has not. No run got past a read of any other token.
    pub fn permitted_to_replay(&self, output: QueueIndex) -> u64 {
        let Some((input, Permitted { earlier: Some(earlier), .. })) = self.permitted(output) else {
            return 0;
        };
        let ports =
            || input.inputs.iter().zip(earlier).map(|(&(index, _), &until)| (&self.queues[index], until));
        let is_past = self.queues[output].ending().is_some()
            || ports().any(|(queue, until)| queue.head().max(queue.wanted()) > until);
        if is_past { 0 } else { ports().map(|(queue, until)| until - queue.head()).sum() }
    }

    /// What a sink that will fire no more in this run has really read, which takes back the rest of its permit.
    pub fn surrender_permit(&self, output: QueueIndex) -> Option<Consumed> {
        let (input, _) = self.permitted(output).filter(|_| self.queues[output].ending().is_none())?;
        Some(input.consumed(self.queues()))
    }
}
