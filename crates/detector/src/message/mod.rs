//! What detectors tell each other. These are only data: the modules that handle them all build on this one.

mod growth;
mod inquiry;
mod lap;
mod proof;
mod scout;
mod trace;

use kahn_network::ChannelId;
use kahn_protocol::directive::Prediction;
use kahn_protocol::finding::{Chain, Evidence, Grew};
use kahn_protocol::lives::Epoch;
use kahn_protocol::time::Time;
use serde::{Deserialize, Serialize};

pub(crate) use self::growth::{Growth, Outcome, Requester, Shortfall, Timing};
pub(crate) use self::inquiry::{Asker, FirstFull, Inquiry, Mode, Summary};
pub(crate) use self::lap::{Address, Lap};
pub(crate) use self::proof::{Part, Proof, Refusal};
pub(crate) use self::scout::{Anchor, Scout};
pub(crate) use self::trace::{Purpose, Trace};
use crate::view::Local;

/// All that one detector has to say to another at one time.
#[derive(Debug, Serialize, Deserialize)]
pub struct Message {
    /// Its sender's epoch.
    pub epoch: Epoch,
    pub(crate) bodies: Vec<Body>,
}

impl Message {
    /// How many of its parts search for a cycle or for the end of a chain.
    pub fn probes(&self) -> usize {
        self.bodies.iter().filter(|body| body.is_search()).count()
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
    /// To itself: a new epoch has begun.
    Restart,
    /// To the readers' ends of full queues whose writers' ends had no room for a prediction.
    PredictAtReader(Box<Prediction>, Vec<Shortfall>),
    /// To whoever sent an inquiry.
    Answer(Asker, Summary),
    /// To whoever sent a trace: the chain, and how many of its waits come before any cycle.
    Traced(Purpose, Box<Chain>, u32),
}

impl Body {
    /// Whether it rests on no sighting of a wait, and so counts in a later epoch too.
    pub fn outlasts_its_epoch(&self) -> bool {
        matches!(self, Self::Grown(..) | Self::Explain(..) | Self::Predict(_) | Self::Review)
    }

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
