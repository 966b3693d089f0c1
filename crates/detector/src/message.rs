//! What detectors tell each other.

use kahn_network::ChannelId;
use kahn_protocol::directive::Prediction;
use kahn_protocol::finding::{Chain, Evidence, Grew};
use kahn_protocol::plan::Place;
use kahn_protocol::time::{Time, scramble};
use serde::{Deserialize, Serialize};

use crate::growth::{Growth, Outcome, Requester};
use crate::inquiries::{Asker, Inquiry, Summary};
use crate::predictions::Shortfall;
use crate::proofs::{Part, Proof};
use crate::scouts::Scout;
use crate::traces::{Purpose, Trace};
use crate::view::Local;

/// All that one detector has to say to another at one time.
#[derive(Debug, Serialize, Deserialize)]
pub struct Message(pub(crate) Vec<Body>);

impl Message {
    /// How many of its parts search for a cycle or for the end of a chain.
    pub fn probes(&self) -> usize {
        self.0.iter().filter(|body| body.is_search()).count()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A probe has followed a wait to the far end of its channel, where the wait is judged.
    Cross(ChannelId, Evidence, Probe),
    /// A probe begins at this process, or goes on from it.
    Visit(Local, Probe),
    /// To the least member of what a scout has found to be a cycle.
    Prove(Local, Lap),
    /// To that member: some of the cycle.
    Part(Local, Box<Part>),
    /// To that member: the proof has found other waits.
    Disproved(Local),
    /// To the shard of the best candidate.
    Grow(Box<Growth>),
    /// To the writer's shard, with the time by its clock at which the writer was seen blocked.
    Grown(Box<Grew>, Time),
    /// To whoever asked for a growth.
    Outcome(Requester, Outcome),
    /// To itself: a person asks about this process, with the number of the question.
    Explain(Local, u64),
    /// To itself.
    Predict(Box<Prediction>),
    /// To itself.
    Review,
    /// To the readers' ends of full queues whose writers' ends had no room for a prediction.
    PredictAtReader(Box<Prediction>, Vec<Shortfall>),
    /// To whoever sent an inquiry.
    Answer(Asker, Summary),
    /// To whoever sent a trace: the chain, and how many of its waits come before any cycle.
    Traced(Purpose, Box<Chain>, u32),
}

impl Body {
    /// Whether it is paid for from the allowance. Breaking one deadlock must not make the next harder to find.
    fn is_search(&self) -> bool {
        matches!(self, Self::Cross(.., Probe::Scout(_) | Probe::Inquiry(_)) | Self::Answer(..))
    }
}

/// Something that follows waits.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Probe {
    Scout(Scout),
    Proof(Box<Proof>),
    Inquiry(Inquiry),
    Trace(Box<Trace>),
}

/// A set of waits, in a fixed size. It is a sum, so it is the same wherever on a cycle a probe begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lap {
    pub length: u32,
    pub signature: u64,
}

impl Lap {
    pub fn add(&mut self, process: u32, wait_number: u32) {
        self.length += 1;
        let wait = scramble(u64::from(process) << 32 | u64::from(wait_number));
        self.signature = self.signature.wrapping_add(wait);
    }

    /// The waits that were added after this one was `earlier`.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            length: self.length - earlier.length,
            signature: self.signature.wrapping_sub(earlier.signature),
        }
    }
}

/// A process, by its shard and its index there.
pub(crate) type Address = Place;
