//! Which workers may try the store, to show whether their trouble is their own.
//!
//! When a store is slow, all workers wait for it, and their tries would keep it slow. So they take turns, those first that
//! have waited longest. There is one turn, unless the store answers the leader or its standby at once. Then tries that go
//! unanswered cannot be reaching it. Those make more turns, so a rack that is cut off is found about as soon as one worker is.
//!
//! The design is explained in `journal/decisions/store-storms.md`.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use kahn_protocol::control::StoreAccess;
use kahn_protocol::limits::HEARTBEAT;

use super::health::Health;
use super::members::Members;
use crate::io::Link;

/// In the whole cluster, beside those of the leader and its standby.
const TURNS: usize = 4;

pub(super) struct Tries {
    pub turns: BTreeSet<Link>,
    /// Whether the leader or its standby is answered.
    pub has_store: bool,
}

impl Tries {
    /// A leader that runs no process learns only from its own requests that it has lost the store, so it may `doubt` too.
    pub fn deal(members: &Members, health: &Health, doubt: bool) -> Self {
        let standby = members.standby().and_then(|standby| members.link_of(standby.id));
        let (mut turns, mut waiting, mut has_store, mut is_prompt) = (BTreeSet::new(), vec![], false, false);
        let doubt = doubt || members.iter().any(|(_, member)| member.status.store.is_unanswered);
        for (link, member) in members.iter() {
            let (access, is_witness) = (member.status.store, link == Link::Own || Some(link) == standby);
            has_store |= is_witness && access.is_served && !access.is_unanswered;
            is_prompt |= is_witness && access.is_prompt && !access.is_unanswered;
            if is_witness && (doubt || access.waited.is_some()) || health.is_cut_off(member.contact().id) {
                turns.insert(link);
            } else if access.waited.is_some() {
                waiting.push((link, access));
            }
        }
        let is_in_vain = |(_, access): &&(Link, StoreAccess)| access.tried >= 2 * HEARTBEAT;
        let count = if is_prompt { TURNS + 2 * waiting.iter().filter(is_in_vain).count() } else { 1 };
        waiting.sort_by_key(|(_, access)| Reverse((access.tried, access.waited)));
        turns.extend(waiting.iter().take(count).map(|&(link, _)| link));
        Self { turns, has_store }
    }
}
