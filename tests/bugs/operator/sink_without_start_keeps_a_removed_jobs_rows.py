"""A user's sink writes each token at its position in a file, and has no `start`. Its job is removed, and a shorter one is run.
Right: the file holds only the second job's rows, or that job is refused. In the control a parameter names the file. It builds a binary."""

from _operators import Site, verdict
from _own_kinds import build

MAIN = """
use std::os::unix::fs::FileExt;

use kahn::prelude::*;

#[derive(Serialize, Deserialize, JsonSchema)]
struct Rows {
    path: Option<std::path::PathBuf>,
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
        let path = self.path.as_deref().unwrap_or("rows".as_ref());
        self.file = Some(std::fs::File::options().write(true).create(true).truncate(false).open(path)?);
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


def trial(site, store, file, sink):
    for tokens in 8, 4:
        processes = {"src": {"kind": "count", "tokens": tokens}, "out": {"kind": "rows", **sink}}
        network = site.network("job", processes, [("src", "out")])
        run = site.kahn(store, "run", network, "--workers", 1, binary=own, check=tokens == 8)
        site.kahn(store, "rm", "job", binary=own)
    rows = (site.dir / file).stat().st_size // 8
    print(f"{store}: the second job exits {run.returncode}, and leaves {rows} rows", run.said)
    return run.returncode == 0 and rows != 4 and f"a job of 4 tokens leaves {rows} rows"


with Site() as site:
    own = build(site, "own", MAIN)
    assert not trial(site, "control", "named", {"path": "named"}), "the control fails"
    wrong = trial(site, "store", "rows", {})
verdict(wrong, "no row is left over")
