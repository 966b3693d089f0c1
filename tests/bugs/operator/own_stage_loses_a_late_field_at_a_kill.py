"""A user's stage keeps a sum outside its state, which it first uses long after the tokens that a trial gets. Its worker is killed before that.
Right: the sum is right, or the job fails by name. It builds a binary."""

import struct
import time

from _operators import Site, until, verdict
from _own_kinds import build

TOKENS = 20_000
MAIN = """
use kahn::prelude::*;

#[derive(Serialize, Deserialize, JsonSchema)]
struct Sum {
    last: u64,
    #[serde(skip)]
    sum: u64,
}

const IN: In<u64> = In::new(0, "in");
const OUT: Out<u64> = Out::new(0, "out");

impl Kind for Sum {
    const NAME: &str = "sum";
    type State = ();
    type Input = Token<u64>;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }
    fn read(&self, _: &(), reads: &mut Reads) -> Read<Token<u64>> { reads.read(IN) }
    fn fire(&mut self, _: &mut (), token: Token<u64>, writes: &mut Writes) -> Result<()> {
        self.sum += token[0];
        if token[0] == self.last {
            writes.write(OUT, Token::from_slice(&[self.sum]));
        }
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Sum>();
    kahn::main(registry)
}
"""

with Site() as site:
    own = build(site, "own", MAIN)
    processes = {"src": {"kind": "live"}, "sum": {"kind": "sum", "last": TOKENS - 1}, "out": {"kind": "sink"}}
    site.kahn("store", "submit", site.network("job", processes, [("src", "sum"), ("sum", "out")]), binary=own)
    numbers = struct.pack(f"<{TOKENS}Q", *range(TOKENS))
    site.kahn("store", "feed", "job", "src", "--keep-open", input=numbers[: 4 * TOKENS])
    workers, seen = site.workers("store", 1, binary=own), set()

    def checkpoints():
        seen.update(it.name for it in site.dir.glob("store/objects/jobs/*/checkpoints/*"))
        return len(seen)

    until(lambda: checkpoints() >= 3 or site.status("store", "job")["state"] == "failed", 60, "checkpoints")
    time.sleep(0.5)
    site.kill(*workers)
    site.kahn("store", "feed", "job", "src", input=numbers, check=False)
    site.workers("store", 1, binary=own)
    end = site.kahn("store", "wait", "job", check=False)
    site.kahn("store", "export", "job", "saved", check=False)
    saved = int.from_bytes((site.dir / "saved/out.bin").read_bytes(), "little")
right = sum(range(TOKENS))
verdict(not end.returncode and saved != right and f"the sum is {saved}, not {right}", "the sum is not wrong")
