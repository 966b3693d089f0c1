//! The tokens that a user's sink may read, since the log has them.
//!
//! Whatever any run of the sink writes outside the store then follows from tokens that every later run must repeat
//! before it is stopped or changed. So a run that has been replaced can only write the same again.

use kahn_protocol::ledger::Consumed;
use kahn_protocol::time::Time;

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
    /// How many of those tokens had yet to arrive when it had got past the earlier runs, and since when.
    awaited: (u64, Time),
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
            input.permitted = Some(Permitted { until, earlier, asked, awaited: (0, 0) });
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

    /// By port, the index below which a sink may read.
    pub fn permit_of(&self, output: QueueIndex) -> &[u64] {
        self.permitted(output).map_or(&[], |(_, permitted)| &permitted.until)
    }

    /// The same, or more if an earlier run was permitted more.
    pub fn permitted_earlier(&self, output: QueueIndex) -> Vec<u64> {
        let Some((_, Permitted { until, earlier, .. })) = self.permitted(output) else { return vec![] };
        until.iter().zip(earlier.as_ref().unwrap_or(until)).map(|(&now, &earlier)| now.max(earlier)).collect()
    }

    /// By port, the index below which a sink may read, unless it has read all of that.
    pub fn rest_of_permit(&self, output: QueueIndex) -> Option<Vec<u64>> {
        let (input, Permitted { until, .. }) = self.permitted(output)?;
        let has_more = |(&(index, _), &until): (&(QueueIndex, u64), &u64)| self.queues[index].head() < until;
        input.inputs.iter().zip(until).any(has_more).then(|| until.clone())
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

    /// Whether a sink had done so when it last asked.
    pub fn has_read_lately(&self, output: QueueIndex) -> bool {
        self.permitted(output).is_some_and(|(_, permitted)| permitted.asked.iter().any(|&(_, wish)| wish > 0))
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

    /// For a sink that has got past its earlier runs: each input that lacks tokens which they were permitted and never read,
    /// with the number that it would have to hold. The log's checksum cannot be compared without them.
    pub fn unread_to_compare(&self, output: QueueIndex) -> Vec<(QueueIndex, u64)> {
        let Some((InputSum { logged: Some(logged), inputs, .. }, _)) = self.permitted(output) else {
            return vec![];
        };
        let lacks = |(&(index, summed), &until): (&(QueueIndex, u64), &u64)| {
            (summed < until).then(|| (index, until - self.queues[index].head()))
        };
        let is_past = self.permitted_to_replay(output) == 0;
        inputs.iter().zip(&logged.positions).filter_map(lacks).filter(|_| is_past).collect()
    }

    /// For how long none of those has arrived.
    pub fn wait_to_compare(&mut self, now: Time, output: QueueIndex) -> Time {
        let left = if self.unread_to_compare(output).is_empty() { 0 } else { self.input_to_replay(output) };
        let Some(permitted) = self.input_sum(output).as_mut().and_then(|input| input.permitted.as_mut())
        else {
            return 0;
        };
        if left == 0 || left != permitted.awaited.0 {
            permitted.awaited = (left, now);
        }
        now - permitted.awaited.1
    }

    /// Does without them. Returns what the log must have in place of the earlier runs' permit.
    pub fn forgo_comparison(&mut self, output: QueueIndex) -> Consumed {
        let input = self.input_sum(output).as_mut().expect("it is checked");
        input.logged = None;
        let (claim, permitted) = (input.claim(), input.permitted.as_mut().expect("it needs permits"));
        permitted
            .until
            .iter_mut()
            .zip(&claim.positions)
            .for_each(|(until, &summed)| *until = summed.min(*until));
        permitted.earlier = None;
        claim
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

    /// Each input that has yet to get tokens which an earlier run was permitted, with the index below which those lie.
    pub fn permitted_to_arrive(&self, output: QueueIndex) -> Vec<(QueueIndex, u64)> {
        let Some((input, Permitted { earlier: Some(earlier), .. })) = self.permitted(output) else {
            return vec![];
        };
        let ports = input.inputs.iter().zip(earlier).map(|(&(index, _), &until)| (index, until));
        let lacks = |&(index, until): &(QueueIndex, u64)| {
            self.queues[index].pushed() < until && self.queues[index].ending().is_none()
        };
        ports.filter(lacks).collect()
    }

    /// What a sink that will fire no more in this run has really read, which takes back the rest of its permit.
    /// One that is short of where an earlier run may have been gives nothing back.
    pub fn surrender_permit(&self, output: QueueIndex) -> Option<Consumed> {
        let (input, _) = self.permitted(output).filter(|_| self.queues[output].ending().is_none())?;
        (self.permitted_to_replay(output) == 0).then(|| input.consumed(self.queues()))
    }
}
