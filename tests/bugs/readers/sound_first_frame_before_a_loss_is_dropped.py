"""A VDIF file has its frame 9, lacks the next eight, and goes on from 18. No flipped bit makes 9 of 17, so by docs/recordings.md the
first frame is sound.

Right: it is played, and each frame is where its timestamp says. With --control nine frames are lost."""

import sys
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from _harness.site import Site
from _harness.verdicts import verdict
from reports._dada import play

numbers = np.array([9, *range(19 if "--control" in sys.argv else 18, 200)])
headers = np.zeros((len(numbers), 8), "<u4")
headers[:, 0], headers[:, 1] = 1000, 48 << 24 | numbers
headers[:, 2:6] = [1 << 29 | 8032 // 8, 1 << 31 | 7 << 26 | 0x4142, 1 << 24 | 2500, 0xACABFEED]
codes = np.random.default_rng(1).integers(129, 250, (len(numbers), 8000), "u1")
right = np.zeros((200 - 9, 8000), np.int8)
right[numbers - 9] = codes - 128

with Site() as site:
    np.hstack([headers.view("u1"), codes]).tofile(site.dir / "a.vdif")
    done, saved = play(site, site.dir / "a.vdif")
played = saved.any(axis=1).sum() // 4000
verdict(
    not saved.tobytes().startswith(right.tobytes())
    and f"`run` exited {done.returncode}, and played {played} of {len(numbers)} sound frames",
    "every frame is in its place",
)
