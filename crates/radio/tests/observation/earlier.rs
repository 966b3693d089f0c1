//! The kinds that stand in for earlier versions must repeat those releases bit for bit, or their nights fail to resume.

use kahn_process::earlier;
use kahn_process::engine::checksum;

use super::*;

/// Of what a short night saves with these versions.
fn sum_with(versions: &[(&str, u32)]) -> u64 {
    let observation =
        Observation { antennas: Some(5), seconds: Some(4.2), integration: Some(2), ..Observation::default() };
    let mut network = observation.network().unwrap();
    for process in &mut network.processes {
        if let Some(&(kind, version)) = versions.iter().find(|(kind, _)| *kind == process.kind) {
            process.kind = earlier::name(kind, version);
        }
    }
    let registry = registry();
    let saved = reference::run(&network.resolve(&registry).unwrap(), &registry, &BTreeMap::new()).unwrap();
    let sinks = ["gains", "gain_quality", "rfi_log", "beam_0", "visibilities_128"];
    checksum(0, &sinks.map(|sink| &saved.sinks[sink].bytes[..]).concat())
}

/// The sums are of the files that each release wrote for `observe --antennas 5 --seconds 4.2 --integration 2 --reference`.
#[test]
fn earlier_versions_save_their_releases_bytes() {
    let of_df82f81 = [("channelizer", 2), ("rfi_filter", 2), ("gain_solver", 2), ("gain_table", 2)];
    assert_eq!(sum_with(&of_df82f81), 0xe259_edef_af6a_a1e6);
    assert_eq!(sum_with(&[("gain_solver", 4), ("gain_table", 3)]), 0x10fa_7632_7475_0578);
}
