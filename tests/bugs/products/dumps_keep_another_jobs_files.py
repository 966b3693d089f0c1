"""Two sub-arrays observe at the same time, and see the same pulse. `kahn-products dumps` is run on each job with one
directory, so both dumps get the same folder.

Right: "each file ... replaces any of that name", or the command refuses. If it exits 0, the folder that it prints holds
that job's samples. With --control each job has a directory of its own."""

import sys
from pathlib import Path

import numpy as np
from _sky import Desk, Sky, scattered, u
from baseband import vdif

from _harness.verdicts import verdict

wrong = []
with Desk() as desk:
    for number, job in enumerate(["core", "outer"]):
        sky = Sky(scattered(3, 50, number), [], channels=256, seed=number)
        pulse = sky.pulse(*sky.zenith(), 1.0, 40, 0.01, 0.3)
        recordings = sky.record(desk.dir / job, 5_000_000, pulses=[pulse])
        desk.observe(job, sky.array_file(desk.dir / f"{job}.toml", recordings))
        done = desk.products(
            "dumps", job, f"dumps_{job}" if "--control" in sys.argv else "dumps", check=False
        )
        print(job, "exits", done.returncode, "and prints", done.stdout.decode().split())
        if done.returncode and number:
            continue
        (folder,) = done.stdout.decode().split()
        with vdif.open(
            str(Path(desk.dir, folder, "antenna_0.vdif")), "rs", sample_rate=sky.rate * u.Hz
        ) as stream:
            first, dumped = (
                round((stream.start_time - sky.start).sec * sky.rate),
                stream.read()[20_000:-20_000],
            )
        sent = np.fromfile(recordings[0], np.int8, offset=4096)[2 * (first + 20_000) :: 2][: len(dumped)]
        if not np.array_equal(np.rint(dumped.real * 35.5 - 0.5), sent):
            wrong.append(
                f"`dumps {job}` exits 0 and prints {folder}, which holds the other job's samples and none of its own"
            )
verdict("; ".join(wrong), "each printed folder holds its job's samples")
