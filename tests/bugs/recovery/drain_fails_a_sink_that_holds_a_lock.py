"""A user's sink holds a lock on its file, as an embedded database does, and takes 100 ms for each row. Its worker is drained, with
no fault. The new run starts the sink before the old one has let go. Right: the job moves and goes on, as it does in the control,
where the worker is frozen and later killed. It builds a binary."""

import signal
import sys
from pathlib import Path

import _history
from _moves import *

sys.path.append(str(Path(__file__).parents[1] / "operator"))
from _own_kinds import binaries

MAIN = """
use std::fs::File;
use std::os::unix::fs::FileExt;

use kahn::prelude::*;

/// Stands for an embedded database: one writer at a time, and some milliseconds for each row.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Table {
    path: String,
    milliseconds: u64,
    #[serde(skip)]
    file: Option<File>,
}

const ROWS: In = In::new(0, "rows");

impl Kind for Table {
    const NAME: &str = "table";
    type State = u64;
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(ROWS);
        declare.sink(Size::Exactly(8));
        Ok(())
    }

    fn start(&mut self, _: &u64, start: Start) -> Result<()> {
        if start != Start::Reference {
            let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
            ensure!(file.try_lock().is_ok(), "the table is locked");
            self.file = Some(file);
        }
        Ok(())
    }

    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token> {
        reads.read(ROWS)
    }

    fn fire(&mut self, offset: &mut u64, row: Token, _: &mut Writes) -> Result<()> {
        if let Some(file) = &self.file {
            std::thread::sleep(std::time::Duration::from_millis(self.milliseconds));
            file.write_all_at(&row, *offset)?;
        }
        *offset += row.len() as u64;
        Ok(())
    }

    fn sync(&mut self, _: &u64) -> Result<()> {
        Ok(self.file.as_ref().map_or(Ok(()), File::sync_data)?)
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Table>();
    kahn::main(registry)
}
"""


def trial(how):
    with Cluster() as cluster:
        for _ in range(3):
            join(cluster, "256MiB")
        table = Path(cluster.folder, "table")
        processes = {
            "rows": {"kind": "count", "rate": 10, "group": "a"},
            "table": {"kind": "table", "path": str(table), "milliseconds": 100, "group": "a"},
        }
        cluster.submit(network("j", processes, [("rows", "table")]), "--workers", 1)
        until(lambda: table.exists() and table.stat().st_size > 160, "some rows")
        (own,) = cluster.status("j")["workers"]
        if how == "drained":
            assert cluster.kahn("drain", own).returncode == 0
        else:
            cluster.workers[own].send_signal(signal.SIGSTOP)
            time.sleep(5)
            cluster.workers[own].kill()
        time.sleep(4)
        size = table.stat().st_size
        time.sleep(2)
        print(f"its worker is {how}: {state(cluster, 'j')}")
        return table.stat().st_size > size


(_history.KAHN,) = binaries(MAIN, radio=False)
assert trial("frozen"), "the control fails too"
is_well = all(trial("drained") for _ in range(4))
verdict(not is_well and "a drain failed the job, since two of its runs had the sink open", "the job moved")
