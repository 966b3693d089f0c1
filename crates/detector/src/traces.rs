//! Listing the first waits of a chain, for a report or a growth. An inquiry has already found its end.

use kahn_protocol::finding::{Activity, Chain, ChainEnd};

use crate::context::Context;
use crate::inquiries::outside;
use crate::limits::MOST_HOPS;
use crate::message::{Address, Body, Probe, Purpose, Summary, Trace};
use crate::view::{Local, Peer, Wait, Waits};

impl Trace {
    pub fn send(cx: &mut Context<impl Waits>, from: Address, purpose: Purpose, summary: Summary) {
        let trace = Self { origin: (cx.post.slot, purpose), summary, hops: vec![], way: None };
        cx.visit(from, Probe::Trace(Box::new(trace)));
    }

    /// Completes the last wait, at the far end of its channel.
    pub fn arrive(&mut self, cx: &Context<impl Waits>) {
        cx.add_far_side(self.hops.last_mut().expect("a trace crosses along a wait"));
    }

    /// Follows waits from a process for as long as they stay in this shard.
    pub fn follow(mut self: Box<Self>, cx: &mut Context<impl Waits>, mut process: Local) {
        let end = loop {
            let wait = match cx.shard.wait(process) {
                Wait::Channel(wait) => wait,
                Wait::Outside(activity, since) => break outside(cx, process, activity, since),
            };
            let id = cx.id(process);
            if wait.on_cycle
                && let Some(start) = self.hops.iter().position(|hop| hop.process == id)
            {
                self.way = Some(start as u32);
                break ChainEnd::Cycle(id);
            }
            if self.hops.len() == MOST_HOPS {
                let Summary { length, end, .. } = self.summary;
                return self.finish(cx, length.saturating_sub(MOST_HOPS as u32), end);
            }
            if self.summary.refusal.is_some_and(|refusal| refusal.signature == cx.marks(process).cycle) {
                self.way.get_or_insert(self.hops.len() as u32);
            }
            self.hops.push(cx.hop(process, &wait));
            match wait.peer {
                Peer::Here(next) => process = next,
                Peer::There(slot) => return cx.cross(slot, &wait, Probe::Trace(self)),
            }
        };
        self.finish(cx, 0, end);
    }

    pub fn finish(self, cx: &mut Context<impl Waits>, omitted: u32, end: ChainEnd) {
        let Self { origin: (slot, purpose), summary, mut hops, way } = self;
        // The inquiry may know why the last process's tokens have not left.
        let end = match (end, summary.end) {
            (ChainEnd::InFlight, ChainEnd::Process(writer, Activity::Saving, _))
                if hops.pop_if(|hop| hop.process == writer).is_some() =>
            {
                summary.end
            }
            _ => end,
        };
        let way = way.unwrap_or(u32::MAX).min(hops.len() as u32);
        cx.post.send(slot, Body::Traced(purpose, Box::new(Chain { hops, omitted, end }), way));
    }
}
