"""A user's live source passes on the records that it is fed. A new build reads two records to a token in place of one, or the reverse,
and the job is mended with it. Right: the mend is refused, as for any changed live source, or every record is saved once.
It builds three binaries."""

import itertools
import struct

from _operators import Site, until, verdict
from _own_kinds import binaries

RECORDS, FIRST = 4000, 1000
MAIN = """
use kahn::prelude::*;

/// Passes on what it is fed.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Records {}

const AT_ONCE: usize = NUMBER;
const OUT: Out<u8> = Out::new(0, "records");

impl Kind for Records {
    const NAME: &str = "records";
    type State = ();
    type Input = Token;
    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.live(8 * AT_ONCE);
        declare.output(OUT, Size::AtMost(64));
        Ok(())
    }
    fn read(&self, _: &(), reads: &mut Reads) -> Read<Token> { reads.read(FED) }
    fn fire(&mut self, _: &mut (), fed: Token, writes: &mut Writes) -> Result<()> {
        writes.write(OUT, fed);
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Records>();
    kahn::main(registry)
}
"""


def trial(site, store, old, new):
    file = site.network("job", {"src": {"kind": "records"}, "out": {"kind": "sink"}}, [("src", "out")])
    data = struct.pack(f"<{RECORDS}Q", *range(RECORDS))
    site.kahn(store, "submit", file, binary=old)
    workers = site.workers(store, binary=old)
    site.kahn(store, "feed", "job", "src", "--keep-open", input=data[: 8 * FIRST])
    until(lambda: site.saved(store, "job") == 8 * FIRST, 60, "the job runs")
    mend = site.kahn(store, "submit", file, "--mend", binary=new, check=False, timeout=90)
    if mend.returncode == 0:
        site.kill(*workers)
        workers = site.workers(store, binary=new)
    site.kahn(store, "feed", "job", "src", "--offset", 8 * FIRST, input=data[8 * FIRST :])
    end = site.kahn(store, "wait", "job", check=False, timeout=20)
    saved = site.kahn(store, "cat", "job", "out").stdout
    site.kill(*workers)
    out = struct.unpack(f"<{len(saved) // 8}Q", saved)
    jumps = [pair for pair in itertools.pairwise(out) if pair[1] != pair[0] + 1]
    story = f"{store}: mend exits {mend.returncode}, wait {end.returncode}, {len(out)} of {RECORDS} records, jumps {jumps}"
    print(story, mend.said, end.said[-300:])
    return story if saved != data or end.returncode else None


with Site() as site:
    one, same, two = binaries(*(MAIN.replace("NUMBER", number) for number in ["1", "2 - 1", "2"]))
    assert not trial(site, "control", one, same)
    wrong = [trial(site, "larger", one, two), trial(site, "smaller", two, one)]
verdict("; ".join(filter(None, wrong)), "every acknowledged record was saved once")
