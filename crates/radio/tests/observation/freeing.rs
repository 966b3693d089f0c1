//! What a freeing export leaves in the store.

use kahn_radio::{Instrument, Observation};

#[test]
fn an_export_keeps_the_dumps_that_cannot_be_framed_yet() {
    const BLOCK: u64 = 2 * 262_144;
    let network = Observation { antennas: Some(2), ..Observation::default() }.network().unwrap();
    let process = network.processes.into_iter().find(|process| process.name == "instrument").unwrap();
    let instrument: Instrument = serde_json::from_value(process.params.into()).unwrap();
    let saved = [("dump_0", 5 * BLOCK), ("dump_1", 3 * BLOCK)];
    assert_eq!(instrument.needed_from(&saved, None, Some(9), false), [3 * BLOCK; 2]);
    assert_eq!(instrument.needed_from(&saved, Some(1), Some(2), false), [2 * BLOCK; 2]);
    assert_eq!(instrument.needed_from(&saved, None, None, true), [u64::MAX; 2]);
}
