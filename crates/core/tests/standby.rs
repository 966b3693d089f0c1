//! A change of leader opens no connection between the standby and the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use kahn_core::io::{Action, Input, Link};
use kahn_core::{Node, NodeConfig};
use kahn_protocol::budget::Budget;
use kahn_protocol::control::{Control, Heartbeat, Timings};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::Moment;

fn contact(id: u8) -> Contact {
    Contact { id: id.into(), address: ([10, 0, 0, id], 7400).into() }
}

/// What the node does about a message.
fn tell(node: &mut Node, link: Link, message: Control) -> Vec<Action> {
    node.handle(Moment { now: 0, unix: 0.0 }, Input::Received(link, message));
    node.advance(Moment { now: 0, unix: 0.0 });
    std::iter::from_fn(|| node.action()).collect()
}

fn dialled(actions: &[Action]) -> Option<(Link, Contact)> {
    actions
        .iter()
        .find_map(|action| if let Action::Dial(link, to) = action { Some((*link, *to)) } else { None })
}

#[test]
fn a_worker_joins_the_standby_on_the_link_that_it_kept() {
    let (leader, standby, budget) = (contact(1), contact(2), Arc::new(Budget::new(1 << 30, 1 << 20)));
    let timings = Timings { model: String::new(), plain: 1.0, sustained: None, kinds: BTreeMap::new() };
    let config = NodeConfig {
        contact: contact(3),
        domain: None,
        threads: 1,
        budget,
        registry: Arc::default(),
        timings,
        only_job: None,
    };
    let node = &mut Node::new(config, Moment { now: 0, unix: 0.0 });
    let (link, _) = dialled(&tell(node, Link::Dialed(0), Control::Elected(leader, 1))).unwrap();

    let beat = || {
        Control::Heartbeat(Heartbeat {
            index: 1,
            is_able: true,
            has_log: true,
            standby: Some(standby),
            has_store: true,
            tries_store: false,
            output_gap: kahn_protocol::limits::SHORTEST_OUTPUT_GAP,
            gatherers: None,
        })
    };
    let (kept, to) = dialled(&tell(node, link, beat())).unwrap();
    assert_eq!((to, dialled(&tell(node, link, beat()))), (standby, None));

    let actions = tell(node, kept, Control::Elected(standby, 2));
    assert_eq!(dialled(&actions), None);
    assert!(
        actions
            .iter()
            .any(|action| matches!(action, Action::Send(link, Control::Hello(..)) if *link == kept))
    );
}
