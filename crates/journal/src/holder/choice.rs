//! Choosing a station's next holders.
//!
//! The design is explained in `journal/decisions/holders-settle.md`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use kahn_retry::Whereabouts;
use tokio::time::Instant;

use super::Holder;
use super::health::{is_queued, tolerable_loss};
use super::owner::SOUND;
use crate::message::{Hello, Room};
use crate::{Epoch, Member, Station, World};

/// Enough that two destroyed listeners cost one wait, and not one after the other.
const GREETINGS_AT_ONCE: usize = 6;

/// What speaks against a machine, the gravest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Flaws {
    /// It is starved, slow or full.
    ails: bool,
    /// It hears far less than one of the listeners, or is no holder yet and answers far later than another.
    is_choked: bool,
    /// It is being blamed, or is a listener that was left out and has not asked to come back.
    is_out: bool,
    /// It would be a new stand-in, and hears somewhat less than one of the listeners. That is how choking begins.
    is_busy: bool,
}

#[derive(Clone, Copy)]
struct Greeted {
    hello: Hello,
    took: Duration,
}

impl<W: World> Holder<W> {
    /// Listeners come first, since the others need every frame forwarded.
    pub(super) async fn choose(
        &self,
        station: Station,
        history: &[Epoch],
        suspect: Option<SocketAddr>,
    ) -> Result<[Member; 3]> {
        let listeners = &self.listeners(station);
        let listens = |it: &Greeted| listeners.contains(&it.hello.member.address);
        let flaws = |it @ Greeted { hello, took }: &Greeted, all: &[Greeted]| {
            let holds = |epoch: &Epoch| epoch.holders.contains(&hello.member);
            let (is_in, was_in) = (history.last().is_some_and(holds), history.iter().any(holds));
            let losses = || all.iter().filter(|it| listens(it)).map(|it| it.hello.loss);
            let others = all.iter().filter(|it| it.hello.member != self.me);
            let is_choked = hello.loss > tolerable_loss(losses())
                || !is_in && others.map(|it| it.took).min().is_some_and(|usual| is_queued(*took, usual));
            Flaws {
                // A stand-in is sent every block, and the past too.
                ails: hello.is_starved
                    || hello.is_slow
                    || hello.room == Room::None
                    || hello.room == Room::Reserve && !listens(it),
                is_choked,
                // One that is blamed for being choked stays, if the only others are so too.
                is_out: Some(hello.member.address) == suspect && !is_choked
                    || listens(it) && was_in && !is_in && hello.member != self.me,
                is_busy: !listens(it) && !is_in && losses().any(|loss| hello.loss > 1.5 * loss + SOUND),
            }
        };
        let greet = |address| async move {
            let (asked, hello) = (Instant::now(), self.greet(address).await.filter(|hello| hello.is_fit)?);
            Some(Greeted {
                hello: Hello { member: Member { address, ..hello.member }, ..hello },
                took: asked.elapsed(),
            })
        };
        let candidates = self.candidates(listeners, history.last(), suspect);
        let (mut answers, mut all) =
            (stream::iter(candidates).map(greet).buffered(GREETINGS_AT_ONCE), Vec::new());
        // When every link is full, asking the whole map for one that is not would only add to that.
        let is_enough = |all: &[Greeted]| {
            let count = |most| all.iter().filter(|it| flaws(it, all) <= most).count();
            count(Flaws::default()) >= 3
                || count(Flaws { is_busy: true, ..Flaws::default() }) >= 3 + GREETINGS_AT_ONCE
        };
        while !is_enough(&all)
            && let Some(answer) = answers.next().await
        {
            all.extend(answer);
        }
        let mut chosen = all.clone();
        chosen.sort_by_key(|it| flaws(it, &all));
        // One of them must listen, whatever its flaws.
        if let Some(at) = chosen.iter().position(listens) {
            chosen[..=at].rotate_right(1);
        }
        let three = chosen.first_chunk().map(|three| three.map(|it: Greeted| it.hello.member));
        three.with_context(|| format!("it needs three workers with a disk, and only {} answer", all.len()))
    }

    /// The listeners, the last holders, and then the others, those in other failure domains first.
    fn candidates(
        &self,
        listeners: &[SocketAddr],
        last: Option<&Epoch>,
        suspect: Option<SocketAddr>,
    ) -> Vec<SocketAddr> {
        let (mut spares, domains) = {
            let plan = &self.lock().plan;
            (plan.machines.clone(), plan.domains.clone())
        };
        let mut candidates = Vec::from_iter(listeners.iter().copied());
        candidates.extend(last.into_iter().flat_map(Epoch::addresses));
        let of = |&worker: &SocketAddr| Whereabouts::among(worker, &domains);
        // A dead machine's stations then go to different ones.
        fastrand::Rng::with_seed(self.world.random()).shuffle(&mut spares);
        spares.sort_by_cached_key(|spare| of(spare).shared_risk(candidates.iter().map(of)));
        candidates.extend(spares);
        let mut seen = BTreeSet::new();
        candidates.retain(|&address| seen.insert(address));
        candidates.sort_by_key(|&address| Some(address) == suspect);
        candidates
    }
}
