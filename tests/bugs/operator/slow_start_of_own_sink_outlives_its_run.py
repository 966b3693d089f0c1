"""The `start` of a user's sink waits long, as for a server, and then clears its file, as the manual says. Meanwhile the job is cancelled and
resumed, and finishes. Right: the file keeps the job's rows, or the job waits for that `start`. It builds a binary."""

from _operators import Site, until, verdict
from _own_kinds import build

MAIN = """
use std::os::unix::fs::FileExt;

use kahn::prelude::*;

#[derive(Serialize, Deserialize, JsonSchema)]
struct Rows {
    #[serde(skip)]
    file: Option<std::fs::File>,
}

const IN: In<u64> = In::new(0, "in");

impl Kind for Rows {
    const NAME: &str = "rows";
    type State = u64;
    type Input = Token<u64>;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.sink(Size::AtMost(1));
        Ok(())
    }
    fn start(&mut self, _: &u64, start: Start) -> Result<()> {
        let is_slow = std::fs::rename("slow", "starting").is_ok();
        while is_slow && !std::path::Path::new("go").exists() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        if start == Start::Fresh {
            _ = std::fs::remove_file("rows");
        }
        self.file = Some(std::fs::File::options().write(true).create(true).truncate(false).open("rows")?);
        if is_slow {
            std::fs::write("started", "")?;
        }
        Ok(())
    }
    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token<u64>> { reads.read(IN) }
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

with Site() as site:
    own = build(site, "own", MAIN)
    (site.dir / "slow").touch()
    processes = {"src": {"kind": "count", "tokens": 8}, "out": {"kind": "rows"}}
    network = site.network("job", processes, [("src", "out")])
    site.kahn("store", "submit", network, binary=own)
    (first,) = site.workers("store", 1, binary=own)
    until((site.dir / "starting").exists, 30, "the sink starts")
    site.workers("store", 1, binary=own)
    site.kahn("store", "cancel", "job")
    site.kahn("store", "submit", network, "--workers", 2, binary=own)
    print(
        "while it starts, wait exits", site.kahn("store", "wait", "job", check=False, timeout=30).returncode
    )
    (site.dir / "go").touch()
    until(lambda: (site.dir / "started").exists() or first.poll() is not None, 30, "the old start is over")
    site.kahn("store", "wait", "job")
    rows = (site.dir / "rows").stat().st_size // 8
verdict(rows != 8 and f"a finished job of 8 tokens has {rows} rows", "the rows are kept")
