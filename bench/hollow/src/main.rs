//! The `kahn` command, for playing a cluster of hundreds of uneven machines on one. `bench/spells.py` runs it.
//!
//! The runtime and the network are the real ones. The heavy `stages` pass zeros on, and charge their declared
//! cost to a reckoned `machine`, which makes the thread sleep for as long as its cores would take. `calls` charges
//! the bytes of sockets and files likewise. `clock` slows time down, so that a few real cores are enough.
//!
//! The design is explained in `journal/decisions/one-machine-as-a-cluster.md`.

mod calls;
mod clock;
mod machine;
mod stages;

use std::process::ExitCode;

use serde::Deserialize;

/// The JSON in `KAHN_HOLLOW`.
#[derive(Deserialize)]
struct Rig {
    clock: clock::Dilation,
    /// Clients have none, and are charged nothing.
    machine: Option<machine::Model>,
}

fn main() -> ExitCode {
    let rig = std::env::var("KAHN_HOLLOW").expect("bench/spells.py sets KAHN_HOLLOW");
    let Rig { clock, machine } = serde_json::from_str(&rig).expect("KAHN_HOLLOW describes a rig");
    clock::dilate(clock);
    machine.into_iter().for_each(machine::join);
    kahn::main(stages::registry())
}
