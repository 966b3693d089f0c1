"""Dumps are moved out with `export --free --sink 'dump_*'`, and `kahn-products dawn` is repeated.
Right: dawn refuses, or says what is missing, and leaves the whole dumps that it wrote before as they are."""

from _science import *

with folder() as here:
    kahn("observe", "--antennas", 8, "--seconds", 5, "--workers", 2, cwd=here)
    dump = here / "out" / "raw" / "dump_0.bin"
    for _ in range(2):
        products("dawn", "observation", "out", cwd=here)
        before = dump.stat().st_size
        assert before, "the control is off: the seeded pulse was not dumped"
    kahn("export", "observation", "archive", "--free", "--sink", "dump_*", cwd=here)
    done = products("dawn", "observation", "out", cwd=here, check=False)
    after = dump.stat().st_size if dump.exists() else 0
    print(
        f"exit {done.returncode}; raw/dump_0.bin had {before} bytes and has {after}; it said: {done.stderr.strip()}"
    )
    verdict(
        after < before
        and f"dawn exits {done.returncode} and replaces a dump of {before} bytes by one of {after}; "
        f"it {'mentions' if 'freed' in done.stderr else 'says nothing of'} freed output",
        "the dumps are whole",
    )
