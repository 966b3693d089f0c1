//! The lives that have been replaced only to move their seats, and still have something to hand in.
//!
//! Once its successor is in the log, such a life stops. It says where, so the log's positions cover all that it has done,
//! and it stores what it has of the checkpoint under way. The successor does not wait for either. If the life fails to,
//! it counts as lost.
//!
//! The design is explained in `journal/decisions/guests.md`.

use std::collections::BTreeMap;

use kahn_protocol::control::{Control, News, Part};
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::limits::LONGEST_SILENCE;
use kahn_protocol::lives::{Epoch, Seat, Tenure};
use kahn_protocol::time::{NEVER, Time};

use super::checkpoints::Checkpoints;
use super::frontier::Frontier;
use super::roster::Post;
use crate::io::Link;
use crate::leader::scope::Scope;

struct Retiree {
    link: Link,
    /// How many of its shards have yet to say farewell.
    shards: usize,
    /// `NEVER` until it has been told.
    deadline: Time,
    has_failed: bool,
    /// It counts only with the farewells, which say what output it follows.
    part: Option<Part>,
}

#[derive(Default)]
pub(super) struct Retirees(BTreeMap<(Seat, Epoch), Retiree>);

impl Retirees {
    pub fn add(&mut self, scope: &mut Scope, seat: Seat, Post { link, life, .. }: Post, shards: usize) {
        scope.members.let_retire(link, Tenure { run: scope.run, life });
        self.0.insert((seat, life), Retiree { link, shards, deadline: NEVER, has_failed: false, part: None });
    }

    /// Only the log ends a life.
    pub fn note_logged(&mut self, scope: &mut Scope) {
        for (&(seat, life), retiree) in self.0.iter_mut().filter(|(_, it)| it.deadline == NEVER) {
            if life != scope.job.lives.of(seat) {
                retiree.deadline = scope.io.now + LONGEST_SILENCE;
                scope
                    .io
                    .send(retiree.link, Control::Direct(Tenure { run: scope.run, life }, Directive::Retire));
            }
        }
    }

    /// Whether the next life of a seat has yet to learn what it inherits.
    pub fn owe_farewell(&self, seat: Seat) -> bool {
        self.0.range((seat, 0)..=(seat, Epoch::MAX)).any(|(_, retiree)| retiree.shards > 0)
    }

    /// Takes what still counts of a replaced life's news.
    pub fn take_news(
        &mut self,
        scope: &mut Scope,
        (checkpoints, frontier): (&mut Checkpoints, &mut Frontier),
        sender: (Link, Epoch),
        news: News,
    ) {
        let Some((&life, retiree)) = self.0.iter_mut().find(|((_, life), it)| (it.link, *life) == sender)
        else {
            return;
        };
        match news {
            News::Part(part) => retiree.part = Some(part),
            News::Notice(Notice::Spoiled(number)) => retiree.has_failed |= checkpoints.is_gathering(number),
            News::Notice(Notice::Retired(None)) => retiree.has_failed = true,
            News::Notice(Notice::Retired(Some(farewell))) => {
                retiree.shards -= 1;
                checkpoints.take_legacy(life, farewell.saved);
                frontier.take_farewell(scope, life, farewell.survey, retiree.shards == 0);
            }
            _ => {}
        }
        if let Some(part) = retiree.part.take_if(|_| retiree.shards == 0) {
            checkpoints.take_part(life, part);
        }
    }

    /// Lets those go that have handed all in, or never will. Returns whether there are any of the second.
    pub fn review(&mut self, scope: &mut Scope, checkpoints: &Checkpoints) -> bool {
        let mut has_lost = false;
        self.0.retain(|&(seat, life), retiree| {
            let is_done = retiree.shards == 0 && !checkpoints.awaits((seat, life)) && !retiree.has_failed;
            let is_gone = scope.members.get(retiree.link).is_none();
            let is_over = is_done || is_gone || retiree.has_failed || scope.io.now >= retiree.deadline;
            if is_over {
                has_lost |= !is_done;
                scope.members.end_retirement(
                    scope.io,
                    retiree.link,
                    Tenure { run: scope.run, life },
                    retiree.deadline < NEVER,
                );
            }
            !is_over
        });
        has_lost
    }
}
