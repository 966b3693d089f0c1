"""A user's sink reads a table from one input, and then a stream from the other, until it next wants a table. A worker is killed,
and the job recovers and goes on writing rows. But `set` and `stop` now hang, with no event: they wait for tokens of the next
table that the earlier run was permitted and never read, and that no longer fit in their queue.
Right: both take effect, as they do with no kill. It builds a binary."""

import json
import sys
import time

from _operators import Site, until, verdict
from _own_kinds import build

TABLE = 50_000
MAIN = """
use std::os::unix::fs::FileExt;

use kahn::prelude::*;

#[derive(Serialize, Deserialize, JsonSchema)]
struct Rows {
    table_rows: u64,
    #[serde(skip)]
    file: Option<std::fs::File>,
}

const TABLE: In<u64> = In::new(0, "table");
const STREAM: In<u64> = In::new(1, "stream");

impl Kind for Rows {
    const NAME: &str = "rows";
    type State = u64;
    type Input = Token<u64>;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(TABLE);
        declare.input(STREAM);
        declare.sink(Size::AtMost(1));
        Ok(())
    }
    fn start(&mut self, _: &u64, _: Start) -> Result<()> {
        self.file = Some(std::fs::File::options().write(true).create(true).truncate(false).open("rows")?);
        Ok(())
    }
    fn read(&self, row: &u64, reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(if row % 1_000_000 < self.table_rows { TABLE } else { STREAM })
    }
    fn fire(&mut self, row: &mut u64, token: Token<u64>, _: &mut Writes) -> Result<()> {
        *row += 1;
        Ok(self.file.as_ref().unwrap().write_all_at(&token[0].to_le_bytes(), 8 * (*row - 1))?)
    }
    fn sync(&mut self, _: &u64) -> Result<()> { Ok(self.file.as_ref().unwrap().sync_data()?) }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Rows>();
    kahn::main(registry)
}
"""
PROCESSES = {
    "tables": {"kind": "count", "group": "a"},
    "stream": {"kind": "count", "rate": 100, "group": "b"},
    "scale": {"kind": "add", "group": "b"},
    "out": {"kind": "rows", "table_rows": TABLE, "group": "b"},
}
CHANNELS = [("tables", "out.table"), ("stream", "scale"), ("scale", "out.stream")]
# The tables also go to a branch that takes none, so those tokens don't come again even if they have room.
FORKED = {
    "both": {"kind": "fork", "group": "a"},
    "never": {"kind": "count", "tokens": 2, "rate": 0.001, "group": "b"},
    "pairs": {"kind": "zip", "group": "b"},
    "side": {"kind": "sink", "group": "b"},
}
FORKS = [
    ("tables", "both"),
    ("both.0", "out.table"),
    ("never", "pairs.0"),
    ("both.1", "pairs.1"),
    ("pairs", "side"),
]


def hanging_commands(own, kills, processes=PROCESSES, channels=CHANNELS):
    with Site() as site:

        def kahn(*words, **more):
            return site.kahn("store", *words, binary=own, **more)

        def rows():
            return (site.dir / "rows").stat().st_size // 8 if (site.dir / "rows").exists() else 0

        workers = site.workers("store", 1, binary=own)
        until(lambda: kahn("workers", check=False).returncode == 0, 30, "a leader")
        workers += site.workers("store", 1, binary=own)
        kahn("submit", site.network("job", processes, channels), "--workers", 2)
        until(lambda: rows() > TABLE + 300, 30, "rows of the stream")
        if kills:
            site.kill(workers[1])
        before = rows()
        until(lambda: rows() > before + 400, 30, "more rows")
        commands = ("set", "job", "scale", "amount=5"), ("stop", "job")
        began, hung = time.time(), [c[0] for c in commands if kahn(*c, check=False, timeout=20).returncode]
        events = [json.loads(line)["event"] for line in kahn("events", "job", "--json").stdout.splitlines()]
        print(f"kills={kills}: {time.time() - began:.1f} s, {site.status('store', 'job')['state']}, {events}")
        return hung


with Site() as builder:
    binary = build(builder, "own", MAIN)
    if hanging_commands(binary, kills=False):
        print("the control failed")
        sys.exit(2)
    stuck = hanging_commands(binary, kills=True)
    stuck = stuck or hanging_commands(binary, True, PROCESSES | FORKED, FORKS + CHANNELS[1:])
verdict(
    stuck and f"after a recovery, {' and '.join(stuck)} took no effect in 20 s, while the job ran on",
    "`set` and `stop` take effect after a recovery",
)
