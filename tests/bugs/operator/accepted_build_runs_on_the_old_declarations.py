"""A user's kind parts even numbers from odd ones, on named ports. It is rebuilt with the same state and the same output, and resumed with
--accept-new-build. (a) The ports have been declared in another order. (b) A panic is mended by declaring a larger token.
Right: the job ends with the right output, or the new build is refused. It builds four binaries."""

import struct

from _operators import Site, until, verdict
from _own_kinds import binaries

TOKENS = 2000
MAIN = """
use kahn::prelude::*;

/// Parts even numbers from odd ones. From 1500 on, it writes each twice in a token.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Sort {}

const IN: In<u64> = In::new(0, "in");
const EVEN: Out<u64> = Out::new(FIRST, "even");
const ODD: Out<u64> = Out::new(1 - FIRST, "odd");

impl Kind for Sort {
    const NAME: &str = "sort";
    type State = ();
    type Input = Token<u64>;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        for port in if FIRST == 0 { [EVEN, ODD] } else { [ODD, EVEN] } {
            declare.output(port, Size::AtMost(LARGEST));
        }
        Ok(())
    }
    fn read(&self, _: &(), reads: &mut Reads) -> Read<Token<u64>> { reads.read(IN) }
    fn fire(&mut self, _: &mut (), token: Token<u64>, writes: &mut Writes) -> Result<()> {
        let values = vec![token[0]; if token[0] < 1500 { 1 } else { 2 }];
        writes.write(if token[0] % 2 == 0 { EVEN } else { ODD }, Token::from_slice(&values));
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Sort>();
    kahn::main(registry)
}
"""


def trial(site, store, old, new):
    processes = {
        "src": {"kind": "live"},
        "sort": {"kind": "sort"},
        "even": {"kind": "sink"},
        "odd": {"kind": "sink"},
    }
    file = site.network("job", processes, [("src", "sort"), ("sort.even", "even"), ("sort.odd", "odd")])
    data = struct.pack(f"<{TOKENS}Q", *range(TOKENS))
    site.kahn(store, "submit", file, binary=old)
    workers = site.workers(store, binary=old)
    site.kahn(store, "feed", "job", "src", "--keep-open", input=data[:8000])
    until(
        lambda: site.saved(store, "job", "even") == 4000 == site.saved(store, "job", "odd"),
        60,
        "the job runs",
    )
    # The next two checkpoints leave nothing to replay.
    seen = set()
    for _ in range(3):
        names = lambda: {
            file.name.split("-")[1] for file in site.dir.glob(f"{store}/objects/jobs/*/checkpoints/*")
        }
        seen |= until(lambda: names() - seen, 30, "a checkpoint")
    site.kill(*workers)
    submit = site.kahn(store, "submit", file, "--accept-new-build", binary=new, check=False)
    if submit.returncode == 2:
        print(f"{store}: {submit.said}")
        return None
    workers = site.workers(store, binary=new)
    site.kahn(store, "feed", "job", "src", "--offset", 8000, input=data[8000:], check=False)
    end = site.kahn(store, "wait", "job", check=False)
    out = [value for (value,) in struct.iter_unpack("<Q", site.kahn(store, "cat", "job", "even").stdout)]
    site.kill(*workers)
    story = f"{store}: wait exits {end.returncode}, and `even` has {sum(it % 2 for it in out)} odd values of {len(out)}. {end.said}"
    print(story)
    is_right = out == [it for it in range(0, TOKENS, 2) for _ in range(1 + (it >= 1500))]
    return None if is_right and not end.returncode else story


with Site() as site:
    declared = [("0", "16"), ("0", "24"), ("1", "16"), ("0", "8")]
    usual, roomier, turned, narrow = binaries(
        *(MAIN.replace("FIRST", first).replace("LARGEST", largest) for first, largest in declared)
    )
    assert not trial(site, "control", usual, roomier)
    wrong = [trial(site, "order", usual, turned), trial(site, "size", narrow, usual)]
verdict("; ".join(filter(None, wrong)), "the accepted build ran with its own declarations")
