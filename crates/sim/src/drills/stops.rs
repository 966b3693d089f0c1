//! Jobs that are stopped.

use kahn_protocol::time::MICROSECOND;
use serde_json::json;

use super::{after, run};
use crate::Tally;
use crate::backlogs::Draft;
use crate::faults::Fault;
use crate::scenario::AMPLE_MEMORY;

#[test]
fn a_source_is_stopped_at_its_position_after_a_mend_has_moved_its_initial_tokens() {
    let stopped = |seed| {
        let mut draft = Draft::new(vec![]);
        let source = draft.add("count", json!({ "tokens": 400, "rate": 50 }), &[]);
        let stage = draft.add("add", json!({}), &[]);
        draft.network.connect_named(source, format!("{stage}.0")).initial([7]);
        let traps = [after(1, Fault::Mend, 1), after(3, Fault::Stop, 1)];
        run(seed, 1, AMPLE_MEMORY, vec![draft.finish(&[stage], 1, MICROSECOND, 1)], &traps)
    };
    let tally = (0..40).map(stopped).fold(Tally::default(), Tally::merge);
    for reached in ["mends that move initial tokens", "stops that cut output short"] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}
