//! The seeded sky's bytes are frozen, so that work on speed can be compared. Only a fix to the science may change
//! `frozen.txt`, and an earlier network must replay as it did: see `observation/earlier.rs`.

use std::collections::BTreeMap;

use kahn_network::stage_of;
use kahn_radio::Observation;

use crate::Night;

/// Antennas, polarisations, channels, blocks in an integration, seconds and seed.
const NIGHTS: [(usize, usize, usize, u64, f64, u64); 6] = [
    (4, 1, 256, 96, 32.0, 1),
    (12, 1, 256, 8, 6.0, 3),
    (48, 1, 256, 2, 0.9, 2),
    (130, 1, 64, 2, 0.2, 4),
    (5, 2, 64, 32, 4.5, 3),
    (6, 1, 1024, 2, 3.4, 5),
];

#[test]
fn the_seeded_sky_saves_the_frozen_bytes() {
    let mut lines = Vec::new();
    for (number, (antennas, polarisations, channels, integration, seconds, seed)) in (0..).zip(NIGHTS) {
        let night = Night::of(&Observation {
            antennas: Some(antennas),
            polarisations: Some(polarisations),
            channels: Some(channels),
            integration: Some(integration),
            seconds: Some(seconds),
            seed,
            ..Observation::default()
        });
        let mut stages = BTreeMap::<_, (usize, crc32fast::Hasher)>::new();
        // The manifest may gain fields.
        for (name, bytes) in night.sinks.iter().filter(|(name, _)| *name != "manifest") {
            let (length, sum) = stages.entry(stage_of(name)).or_default();
            *length += bytes.len();
            sum.update(name.as_bytes());
            sum.update(bytes);
        }
        for (stage, (length, sum)) in stages {
            lines.push(format!("{number} {stage} {length} {:08x}", sum.finalize()));
        }
    }
    let frozen = Vec::from_iter(include_str!("frozen.txt").lines());
    let differing = Vec::from_iter(lines.iter().map(String::as_str).filter(|line| !frozen.contains(line)));
    assert!(
        lines == frozen,
        "these nights' stages now have these lengths and sums:\n{}",
        differing.join("\n")
    );
}
