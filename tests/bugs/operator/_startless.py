"""A binary whose sink `rows` writes each token at its position in the file `path`, or else in `rows`, and has no `start`. It may read a
`table`, and if it `is_lazy` it opens its file only as it fires."""

MAIN = """
use std::os::unix::fs::FileExt;

use kahn::prelude::*;

#[derive(Serialize, Deserialize, JsonSchema)]
struct Rows {
    path: Option<std::path::PathBuf>,
    table: Option<std::path::PathBuf>,
    #[serde(default)]
    is_lazy: bool,
    #[serde(skip)]
    file: Option<std::fs::File>,
}

const IN: In<u64> = In::new(0, "in");

impl Rows {
    fn file(&mut self) -> Result<&std::fs::File> {
        let path = self.path.as_deref().unwrap_or("rows".as_ref());
        Ok(self.file.insert(std::fs::File::options().write(true).create(true).truncate(false).open(path)?))
    }
}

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
        self.table.as_ref().map(std::fs::read).transpose()?;
        if !self.is_lazy {
            self.file()?;
        }
        Ok(())
    }
    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token<u64>> { reads.read(IN) }
    fn fire(&mut self, row: &mut u64, token: Token<u64>, _: &mut Writes) -> Result<()> {
        *row += 1;
        Ok(self.file()?.write_all_at(&token[0].to_le_bytes(), 8 * (*row - 1))?)
    }
    fn sync(&mut self, _: &u64) -> Result<()> { Ok(self.file.iter().try_for_each(|file| file.sync_data())?) }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Rows>();
    kahn::main(registry)
}
"""


def run(site, own, store, tokens, **sink):
    """Runs a job, and removes it."""
    processes = {"src": {"kind": "count", "tokens": tokens}, "out": {"kind": "rows", **sink}}
    network = site.network("job", processes, [("src", "out")])
    done = site.kahn(store, "run", network, "--workers", 1, binary=own, check=False)
    site.kahn(store, "rm", "job", binary=own)
    print(f"{store}, {tokens} tokens, {sink}: exit {done.returncode}", done.said if done.returncode else "")
    return done.returncode
