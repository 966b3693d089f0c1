"""Only the first part of a DADA sequence is played, with no word, if the file numbers in the parts' names differ.

The names are `START_OFFSET.NUMBER.dada`, with the offset in 16 digits, so by docs/recordings.md the later ones follow the
first. All three must be played, or the job must be refused or name what it leaves out. `--control` numbers them all 0.
"""

import sys

from _dada import header, part, play, samples

from _harness.site import Site
from _harness.verdicts import verdict

real = samples(1_200_000)
data, size, step = real.tobytes(), real.nbytes // 3, "--control" not in sys.argv
with Site() as site:
    for number, offset in enumerate(range(0, len(data), size)):
        part(site, offset, number * step).write_bytes(header(offset, size) + data[offset : offset + size])
    done, saved = play(site, part(site, 0))
    is_told = (
        step
        and part(site, size, 1).name in done.said + site.call("events", "play", check=False).stdout.decode()
    )
played = int(saved.any(axis=1).sum())
verdict(
    saved[: len(real)].tobytes() != data
    and not is_told
    and f"`run` exited {done.returncode}, and played {played} of {len(real)} samples",
    f"{played} samples were played",
)
