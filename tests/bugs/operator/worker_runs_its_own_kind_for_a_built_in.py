"""A cluster has plain workers, and one with a user's binary whose own kind has a built-in one's name, as docs/stages.md allows.
Plain `kahn` submits a job of built-in kinds, and its worker is then drained, or killed.
Right: the job's output is what `kahn reference` gives, or the job waits for a worker that has its kinds. It builds a binary."""

import json
import struct

from _operators import Site, until, verdict
from _own_kinds import binaries

TOKENS = 3000
MAIN = """
use kahn::prelude::*;

/// Adds a number to measurements.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Add { amount: f64 }

const IN: In<f64> = In::new(0, "in");
const OUT: Out<f64> = Out::new(0, "out");

impl Kind for Add {
    const NAME: &str = "NAME_OF_KIND";
    type State = ();
    type Input = Token<f64>;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }
    fn read(&self, _: &(), reads: &mut Reads) -> Read<Token<f64>> { reads.read(IN) }
    fn fire(&mut self, _: &mut (), values: Token<f64>, writes: &mut Writes) -> Result<()> {
        writes.write(OUT, Token::from_slice(&[values[0] + self.amount]));
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Add>();
    kahn::main(registry)
}
"""


def trial(site, store, binary, how):
    processes = {"src": {"kind": "live"}, "plus": {"kind": "add", "amount": 1}, "out": {"kind": "sink"}}
    data = struct.pack(f"<{TOKENS}Q", *range(TOKENS))
    listed = lambda: json.loads(site.kahn(store, "workers", "--json", check=False).stdout or "{}").get(
        "workers", []
    )
    site.kahn(
        store, "submit", site.network("job", processes, [("src", "plus"), ("plus", "out")]), "--workers", 1
    )
    [plain] = site.workers(store, 1)
    site.kahn(store, "feed", "job", "src", "--keep-open", input=data[:8000])
    until(lambda: site.saved(store, "job") == 8000, 60, "the job runs")
    address = listed()[0]["address"]
    others = site.workers(store, 1, binary=binary)
    until(lambda: len(listed()) == 2, 60, "the user's worker joins")
    if how == "drain":
        print("drain exits", site.kahn(store, "drain", address, check=False).returncode)
    else:
        site.kill(plain)
    site.kahn(store, "feed", "job", "src", input=data)
    end = site.kahn(store, "wait", "job", check=False, timeout=15)
    saved = site.kahn(store, "cat", "job", "out").stdout
    out = struct.unpack(f"<{len(saved) // 8}Q", saved)
    site.kill(plain, *others)
    wrong = [index for index, value in enumerate(out) if value != index + 1]
    story = (
        f"after a {how}, wait exits {end.returncode}, and {len(wrong)} of {len(out)} saved values are wrong"
    )
    print(f"{store}: {story}", [out[index] for index in wrong[:2]], end.said)
    return story if wrong or end.returncode not in (0, "timeout") else None


with Site() as site:
    apart, own = binaries(*(MAIN.replace("NAME_OF_KIND", name) for name in ["add_real", "add"]))
    assert not trial(site, "control", apart, "drain")
    wrong = [trial(site, how, own, how) for how in ("drain", "kill")]
verdict("; ".join(filter(None, wrong)), "only built-in code ran the job")
