"""A user's sink writes a file at its position, as docs/stages.md says. The job is mended once. Later it is cancelled, given a `set`,
and resumed. Right: the change waits for the replay, so nothing that the sink had long since written changes. It builds a binary."""

import struct
import time

from _operators import Site, until, verdict
from _own_kinds import build

MAIN = """
use kahn::prelude::*;
use std::os::unix::fs::FileExt;

/// Writes its tokens to a file, slowly.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Rows {
    path: std::path::PathBuf,
    #[serde(skip)]
    file: Option<std::fs::File>,
}

const IN: In<u8> = In::new(0, "in");

impl Kind for Rows {
    const NAME: &str = "rows";
    type State = u64;
    type Input = Token;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.sink(Size::AtMost(1));
        Ok(())
    }
    fn start(&mut self, _: &u64, _: Start) -> Result<()> {
        self.file = Some(std::fs::File::options().write(true).create(true).open(&self.path)?);
        Ok(())
    }
    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token> { reads.read(IN) }
    fn fire(&mut self, offset: &mut u64, row: Token, _: &mut Writes) -> Result<()> {
        std::thread::sleep(std::time::Duration::from_millis(10));
        self.file.as_ref().unwrap().write_all_at(&row, *offset)?;
        *offset += row.len() as u64;
        Ok(())
    }
    fn sync(&mut self, _: &u64) -> Result<()> { Ok(self.file.as_ref().unwrap().sync_data()?) }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Rows>();
    kahn::main(registry)
}
"""


def trial(site, store, binary, is_mended):
    path = site.dir / f"{store}.rows"
    kahn = lambda *words, **more: site.kahn(store, *words, binary=binary, **more)
    rows = lambda: [row for (row,) in struct.iter_unpack("<Q", path.read_bytes())] if path.exists() else []

    def network(step):
        processes = {
            "src": {"kind": "count", "step": step},
            "scale": {"kind": "map"},
            "out": {"kind": "rows", "path": str(path)},
        }
        return site.network("job", processes, [("src", "scale"), ("scale", "out")], capacity=8)

    kahn("submit", network(1))
    workers = site.workers(store, 1, binary=binary)
    until(rows, 60, "the job runs")
    if is_mended:
        kahn("submit", network(2), "--mend")
    checkpoints = lambda: {file.name for file in site.dir.glob(f"{store}/objects/jobs/*/checkpoints/*")}
    # A job that saves nothing in the store soon rests 4 s between checkpoints. The cancel comes late in such a rest.
    time.sleep(5)
    seen = checkpoints()
    until(lambda: checkpoints() - seen, 30, "a checkpoint")
    time.sleep(2.5)
    before = rows()
    time.sleep(0.7)
    kahn("cancel", "job")
    kahn("set", "job", "scale", "mul=1000")
    kahn("submit", network(2 if is_mended else 1))
    at = until(lambda: site.status(store, "job")["changes"][0].get("at"), 30, "the change is made")
    until(lambda: len(rows()) > len(before) + 200, 30, "the job goes on")
    site.kill(*workers)
    changed = sum(old != new for old, new in zip(before, rows()))
    story = f"the sink had written {len(before)} rows 0.7 s before the cancel; the later `set` is at {at}, and {changed} of them changed"
    print(f"{store}: {story}")
    return story if changed else None


with Site() as site:
    binary = build(site, "rows", MAIN)
    assert not trial(site, "control", binary, False)
    wrong = trial(site, "mended", binary, True)
verdict(wrong, "the change came after all that the sink had written")
