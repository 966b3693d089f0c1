"""Bytes that follow a DADA file's stated `FILE_SIZE`, and are no header, are played as samples without a word.

They must not be played, or else the file must be refused, or the job must warn of them.
`--control` has none.
"""

import sys

from _dada import header, play, samples

from _harness.site import Site
from _harness.verdicts import verdict

real, junk = samples(400_000), samples(0 if "--control" in sys.argv else 300_000, seed=2)
with Site() as site:
    (site.dir / "scan.dada").write_bytes(header(0, real.nbytes) + real.tobytes() + junk.tobytes())
    done, saved = play(site, site.dir / "scan.dada")
    events = site.events("play") if done.returncode == 0 else []
if done.returncode == 2:
    verdict("" if len(junk) else done.said, "the file was refused")
is_told = "FILE_SIZE" in done.said or any(
    event["event"] == "gap" or "FILE_SIZE" in str(event) for event in events
)
extra = int(saved[len(real) :].any(axis=1).sum())
if saved[: len(real)].tobytes() != real.tobytes():
    verdict(f"the file's own samples were not played: {done.said}", "")
verdict(
    extra
    and not is_told
    and f"the header states {len(real)} samples, and {extra} more were played from the bytes after them, with no warning",
    f"{extra} samples were played from beyond FILE_SIZE",
)
