"""A DADA sequence is refused whole if its recorder died just after it had created the next file.

Two parts are complete, and the third is empty. By default "all that is whole is played", so the two must be.
`--control` has the recorder die a moment later, after the third header.
"""

import sys

from _dada import header, part, play, samples

from _harness.site import Site
from _harness.verdicts import verdict

real = samples(800_000)
data, size = real.tobytes(), real.nbytes // 2
with Site() as site:
    for offset in [0, size]:
        part(site, offset).write_bytes(header(offset, size) + data[offset : offset + size])
    part(site, 2 * size).write_bytes(header(2 * size, size) if "--control" in sys.argv else b"")
    done, saved = play(site, part(site, 0))
verdict(
    saved[: len(real)].tobytes() != data and f"`run` exited {done.returncode}: ...{done.said[-150:]}",
    "both whole parts were played",
)
