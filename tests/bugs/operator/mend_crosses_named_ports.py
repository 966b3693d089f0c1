"""A user's kind has the outputs `even` and `odd`, and the network names them. A new build gives it a third, `all`, and the job is
mended while both readers have a backlog. Right: the mend is refused, or each reader gets the tokens of its own port, each once.
It builds three binaries."""

import itertools
import struct

from _operators import Site, until, verdict
from _own_kinds import binaries

TOKENS = 2000
MAIN = """
use kahn::prelude::*;

/// Parts even numbers from odd ones.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Sort {}

const IN: In<u64> = In::new(0, "in");
const NAMES: &[&str] = &PORTS;

impl Kind for Sort {
    const NAME: &str = "sort";
    type State = ();
    type Input = Token<u64>;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        for (number, name) in NAMES.iter().enumerate() {
            declare.output(Out::<u64>::new(number, name), Size::Exactly(8));
        }
        Ok(())
    }
    fn read(&self, _: &(), reads: &mut Reads) -> Read<Token<u64>> { reads.read(IN) }
    fn fire(&mut self, _: &mut (), token: Token<u64>, writes: &mut Writes) -> Result<()> {
        for (number, name) in NAMES.iter().enumerate() {
            if *name == "all" || *name == ["even", "odd"][token[0] as usize % 2] {
                writes.write(Out::<u64>::new(number, name), token.clone());
            }
        }
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Sort>();
    kahn::main(registry)
}
"""


def network(site, with_all):
    processes = {"src": {"kind": "count", "tokens": 2 * TOKENS}, "sort": {"kind": "sort"}}
    channels = [("src", "sort")]
    for port in "even", "odd":
        # A `select` takes a token at each tick, and so is a slow reader.
        processes |= {
            f"tick_{port}": {"kind": "count", "step": 0, "rate": 300},
            f"slow_{port}": {"kind": "select"},
            port: {"kind": "sink"},
        }
        channels += [
            (f"tick_{port}", f"slow_{port}.0"),
            (f"sort.{port}", f"slow_{port}.1"),
            (f"slow_{port}", port),
        ]
    if with_all:
        processes["all"] = {"kind": "sink"}
        channels.append(("sort.all", "all"))
    return site.network("job", processes, channels, capacity=400)


def trial(site, store, old, new):
    site.kahn(store, "submit", network(site, False), binary=old)
    workers = site.workers(store, binary=old)
    until(lambda: site.saved(store, "job", "even"), 60, "the job runs")
    mend = site.kahn(store, "submit", network(site, True), "--mend", binary=new, check=False, timeout=90)
    if mend.returncode == 0:
        site.kill(*workers)
        workers = site.workers(store, binary=new)
    end = site.kahn(store, "wait", "job", check=False)
    story, is_right = f"mend exits {mend.returncode}, and wait {end.returncode}", end.returncode == 0
    for first, sink in enumerate(["even", "odd"]):
        out = [value for (value,) in struct.iter_unpack("<Q", site.kahn(store, "cat", "job", sink).stdout)]
        jumps = [pair for pair in itertools.pairwise(out) if pair[1] != pair[0] + 2]
        story += f"; `{sink}` has {len(out)} values, {sum(it % 2 != first for it in out)} of the other port, and jumps at {jumps}"
        is_right &= out == list(range(first, 2 * TOKENS, 2))
    site.kill(*workers)
    print(f"{store}: {story}", mend.said)
    return None if is_right else story


with Site() as site:
    ports = {"old": '["even", "odd"]', "last": '["even", "odd", "all"]', "first": '["all", "even", "odd"]'}
    old, last, first = binaries(*(MAIN.replace("PORTS", text) for text in ports.values()))
    assert not trial(site, "control", old, last)
    wrong = trial(site, "store", old, first)
verdict(wrong, "each reader kept its own port's tokens")
