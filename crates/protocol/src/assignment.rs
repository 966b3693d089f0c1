//! All that a worker should be doing in a run.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use serde::{Deserialize, Serialize};

use crate::directive::Directive;
use crate::lives::Epoch;

/// What the directives of a run add up to. A worker passes on to its shards only those that change it, so any
/// may be repeated. A new leader merges the workers' assignments, and sends all of them the result.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Assignment {
    is_started: bool,
    epoch: u64,
    /// The latest [`Directive::Checkpoint`], and its number.
    checkpoint: Option<(u64, Directive)>,
    urged: u64,
    abandoned: u64,
    stuck: BTreeMap<ProcessId, Epoch>,
    has_source_ends: bool,
}

impl Assignment {
    /// Returns whether the directive is new. A question always is.
    pub fn apply(&mut self, directive: &Directive) -> bool {
        let raise = |known: &mut u64, number: u64| std::mem::replace(known, number.max(*known)) < number;
        match directive {
            Directive::Go(_) => !std::mem::replace(&mut self.is_started, true),
            Directive::EndSourcesAt(_) => !std::mem::replace(&mut self.has_source_ends, true),
            Directive::Checkpoint { number, .. } if *number <= self.last_checkpoint() => false,
            Directive::Checkpoint { number, .. } => {
                self.checkpoint = Some((*number, directive.clone()));
                true
            }
            Directive::Lives(lives, _) => {
                raise(&mut self.epoch, lives.epoch().into());
                self.epoch() == lives.epoch()
            }
            Directive::Urge(number) => raise(&mut self.urged, *number),
            Directive::Abandon(number) => raise(&mut self.abandoned, *number),
            Directive::Stick(processes) => {
                let new =
                    Vec::from_iter(processes.iter().filter(|&(id, epoch)| self.stuck.get(id) < Some(epoch)));
                self.stuck.extend(new.iter().copied());
                !new.is_empty()
            }
            _ => true,
        }
    }

    /// The latest that it has been told of.
    pub fn epoch(&self) -> Epoch {
        self.epoch as Epoch
    }

    /// The number of the latest checkpoint that was ordered, or 0. A new life is told only to abandon the last before it.
    pub fn last_checkpoint(&self) -> u64 {
        self.checkpoint.as_ref().map_or(0, |(number, _)| *number).max(self.abandoned)
    }

    /// The latest order for a checkpoint.
    pub fn checkpoint_order(&self) -> Option<Directive> {
        self.checkpoint.as_ref().map(|(_, order)| order.clone())
    }

    /// Whether the latest durable checkpoint has been given up.
    pub fn is_abandoned(&self) -> bool {
        self.abandoned >= self.last_checkpoint()
    }

    /// Adds what another worker of the run has been told.
    pub fn merge(&mut self, other: &Self) {
        for directive in other.directives() {
            self.apply(&directive);
        }
    }

    /// The directives that bring any worker up to date, but for the start, the lives and the sources' ends, which
    /// follow from the log.
    pub fn directives(&self) -> Vec<Directive> {
        let mut directives = Vec::from_iter(self.checkpoint_order());
        directives.extend((self.urged > 0).then_some(Directive::Urge(self.urged)));
        directives.extend((self.abandoned > 0).then_some(Directive::Abandon(self.abandoned)));
        if !self.stuck.is_empty() {
            directives.push(Directive::Stick(self.stuck.clone()));
        }
        directives
    }
}
