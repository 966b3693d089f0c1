"""A user's sink reads records: a token with a length, and then so many rows. It declares the longest, 100,000 tokens, and the records
that come have three rows. With no fault, it stands still for many seconds while they wait in its queue: it may fire only if its permit
covers the longest record, or all that has arrived, and more has always arrived by the time that the permit comes.
Right: each record is written within a second or two, as it is if the sink declares just four tokens. It builds a binary."""

import sys
import time

from _operators import Site, until, verdict
from _own_kinds import build

RATE = 2000
MAIN = """
use std::os::unix::fs::FileExt;

use kahn::prelude::*;

#[derive(Serialize, Deserialize, JsonSchema)]
struct Records {
    most: u32,
    #[serde(skip)]
    file: Option<std::fs::File>,
}

const IN: In<u64> = In::new(0, "in");

impl Kind for Records {
    const NAME: &str = "records";
    type State = u64;
    type Input = Vec<Token<u64>>;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN).tokens(self.most);
        declare.sink(Size::AtMost(1));
        Ok(())
    }
    fn start(&mut self, _: &u64, _: Start) -> Result<()> {
        self.file = Some(std::fs::File::options().write(true).create(true).truncate(false).open("sums")?);
        Ok(())
    }
    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Vec<Token<u64>>> {
        let length = reads.read(IN)?[0];
        (0..length).map(|_| reads.read(IN)).collect()
    }
    fn fire(&mut self, record: &mut u64, rows: Vec<Token<u64>>, _: &mut Writes) -> Result<()> {
        let sum: u64 = rows.iter().map(|row| row[0]).sum();
        *record += 1;
        Ok(self.file.as_ref().unwrap().write_all_at(&sum.to_le_bytes(), 8 * (*record - 1))?)
    }
    fn sync(&mut self, _: &u64) -> Result<()> { Ok(self.file.as_ref().unwrap().sync_data()?) }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Records>();
    kahn::main(registry)
}
"""


def worst_delay(own, most):
    """The longest that a record waited, in 20 s."""
    with Site() as site:
        site.workers("store", 1, binary=own)
        processes = {
            "threes": {"kind": "count", "start": 3, "step": 0, "rate": RATE},
            "out": {"kind": "records", "most": most},
        }
        network = site.network("job", processes, [{"from": "threes", "to": "out", "capacity": 1 << 20}])
        site.kahn("store", "submit", network, binary=own)
        until((site.dir / "sums").exists, 30, "the sink starts")
        began, worst = time.time(), 0
        while (age := time.time() - began) < 20:
            worst = max(worst, age - (site.dir / "sums").stat().st_size / 8 * 4 / RATE)
            time.sleep(0.1)
        status = site.status("store", "job")
        print(f"most={most}: {worst:.1f} s; {status['state']}, {status['verdict']}, stall {status['stall']}")
        return worst


with Site() as builder:
    binary = build(builder, "own", MAIN)
    if worst_delay(binary, 4) > 2:
        print("the control failed")
        sys.exit(2)
    delay = worst_delay(binary, 100_000)
verdict(
    delay > 4 and f"on a healthy cluster, records waited {delay:.1f} s at the sink",
    "records are written promptly",
)
