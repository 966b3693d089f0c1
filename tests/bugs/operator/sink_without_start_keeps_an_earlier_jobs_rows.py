"""A user's sink writes each token at its position in a file, and has no `start`. A second job is shorter than the first.
Right: the file holds only the second job's rows, or that job is refused. It builds a binary."""

from _operators import Site, verdict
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
    fn open(&mut self) -> Result<()> {
        self.file = Some(std::fs::File::options().write(true).create(true).truncate(false).open("rows")?);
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
    for name, tokens in ("first", 8), ("second", 4):
        processes = {"src": {"kind": "count", "tokens": tokens}, "out": {"kind": "rows"}}
        network = site.network(name, processes, [("src", "out")])
        run = site.kahn("store", "run", network, "--workers", 1, binary=own, check=name == "first")
    rows = (site.dir / "rows").stat().st_size // 8
verdict(run.returncode == 0 and rows != 4 and f"a job of 4 tokens leaves {rows} rows", "no row is left over")
