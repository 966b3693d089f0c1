//! Why a file is not played, and what its user can say to have it played.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::order::Doubt;
use super::survey::Verdict;

/// A longer list is of no use in a message.
const MOST_RANGES: usize = 200;

/// A user's word on a VDIF file whose timestamps contradict each other.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ruling {
    /// Frames that start in these ranges of bytes are not played. Each is its first byte, and the one after its last.
    pub leave_out: Vec<[u64; 2]>,
    /// Frames that are out of order have the right times, even where others are missing.
    pub reordered: bool,
}

impl Ruling {
    /// The same, with these bytes left out too. Its ranges are in order and apart.
    pub fn without(&self, more: impl IntoIterator<Item = Range<u64>>) -> Self {
        let mut leave_out =
            Vec::from_iter(more.into_iter().map(|it| [it.start, it.end]).chain(self.leave_out.clone()));
        leave_out.sort_unstable();
        leave_out.dedup_by(|[start, end], [_, until]| {
            let touches = start <= until;
            *until = if touches { *end.max(until) } else { *until };
            touches
        });
        Self { leave_out, ..*self }
    }

    /// Its ranges must be in order and apart.
    pub(super) fn leaves_out(&self, byte: u64) -> bool {
        let begun = self.leave_out.partition_point(|&[start, _]| start <= byte);
        self.leave_out[..begun].last().is_some_and(|&[_, end]| byte < end)
    }

    fn as_parameters(&self) -> String {
        let leave_out = (!self.leave_out.is_empty()).then(|| format!("leave_out = {:?}", self.leave_out));
        let parameters =
            Vec::from_iter(leave_out.into_iter().chain(self.reordered.then(|| "reordered = true".into())));
        parameters.join(", ")
    }
}

/// The error for a VDIF file whose frames cannot be placed.
#[derive(Clone, Debug)]
pub struct Refusal {
    pub(super) cause: String,
    /// Rulings with which the file plays, each after what it takes to be true.
    pub remedies: Vec<(&'static str, Ruling)>,
}

impl Refusal {
    /// Each remedy is tried with `judge` before it is offered.
    pub(super) fn of(
        doubt: Doubt,
        given: &Ruling,
        mut judge: impl FnMut(&Ruling) -> Result<Verdict>,
    ) -> Result<Self> {
        let mut offers = vec![("If the clock was wrong in these bytes", given.without(doubt.suspects))];
        let mut lenient = Ruling { reordered: true, ..given.clone() };
        while lenient.leave_out.len() <= MOST_RANGES
            && let Verdict::Doubtful(left) = judge(&lenient)?
        {
            lenient = lenient.without(left.suspects);
        }
        offers.push((offers[0].0, Ruling { reordered: given.reordered, ..lenient.clone() }));
        offers.push(match lenient.leave_out == given.leave_out {
            true => ("If the frames only came out of order", lenient),
            false => ("If the clock was wrong in these bytes, and other frames came out of order", lenient),
        });
        offers.push(("If only the second frame for each time is wrong", given.without(doubt.rivals)));

        let mut remedies = Vec::<(_, Ruling)>::new();
        for (condition, ruling) in offers {
            let is_new = ruling != *given
                && remedies
                    .iter()
                    .all(|(said, other)| *said != condition && other.leave_out != ruling.leave_out);
            if is_new
                && ruling.leave_out.len() <= MOST_RANGES
                && matches!(judge(&ruling)?, Verdict::Sound(threads) if !threads.is_empty())
            {
                remedies.push((condition, ruling));
            }
        }
        let end = if remedies.is_empty() {
            "; it is mostly corrupt, with more such faults than can be listed"
        } else {
            ""
        };
        Ok(Self { cause: doubt.cause + end, remedies })
    }

    /// The message, with what `also` makes of each remedy after it.
    pub fn describe(&self, also: impl Fn(&Ruling) -> String) -> String {
        let remedy = |(condition, ruling): &(_, Ruling)| {
            format!("\n{condition}, give the recording `{}`{}", ruling.as_parameters(), also(ruling))
        };
        let warning = if self.remedies.is_empty() {
            ""
        } else {
            ". The file cannot tell which times are right, and all that are not left out will be believed."
        };
        format!("{}{warning}{}", self.cause, String::from_iter(self.remedies.iter().map(remedy)))
    }
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.describe(|_| String::new()))
    }
}

impl std::error::Error for Refusal {}
