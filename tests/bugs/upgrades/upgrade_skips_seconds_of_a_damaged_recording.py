"""The last release plays a VDIF file that begins with one stale frame, and has 300 lone damaged headers. That is too many for
its survey to be kept with the job. The job is upgraded midway. This build surveys the file by its own rules, so the file now
begins later, and it goes on at the same count of samples.

Right: the job saves what either build plays from that file, or it stops and says why. With --control no header is damaged."""

import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.networks import network
from _harness.processes import end
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import until
from readers._vdif import FRAME_SAMPLES, frame

OLD, EACH_SECOND, BLOCK, BEFORE = os.environ["RELEASE_36BDD967"], 1000, 1 << 19, 8
numbers = [(5 + n // EACH_SECOND, n % EACH_SECOND) for n in range(3 * EACH_SECOND)]
is_damaged = lambda number: "--control" not in sys.argv and number % 9 == 4 and not 480 <= number <= 520
frames = [frame(3, 500), *(frame(second, n ^ 512 * is_damaged(n)) for second, n in numbers)]

with Site() as site:
    (path := site.dir / "a.vdif").write_bytes(b"".join(frames))
    # Each token of `turns` lets one block through, so the job is midway however slow the machine is.
    processes = {
        "file": {"kind": "recording", "path": str(path), "sample_rate": EACH_SECOND * FRAME_SAMPLES},
        "turns": {"kind": "live"},
        "gate": {"kind": "select"},
        "out": {"kind": "sink"},
    }
    file = site.network_file(
        network("night", processes, ["turns>gate.0", "file>gate.1", "gate>out"], capacity=1)
    )
    (site.dir / "turns").write_bytes(turns := bytes(8 * 100))
    for binary, name in (OLD, "old"), (KAHN, "new"):
        site.execute(binary, "reference", file, name, "--feed", "turns=turns")
    old, new = ((site.dir / name / "out.bin").read_bytes() for name in ("old", "new"))

    site.binary = OLD
    worker = site.launch_worker("--allow-programs")
    site.call("submit", file)
    site.call("feed", "night", "turns", "--keep-open", input=turns[: 8 * BEFORE])
    until(lambda: site.saved("night") == BEFORE * BLOCK, 60, "the first blocks are saved")
    until(lambda: site.status("night")["live_sources"]["turns"]["trimmed"], 60, "a checkpoint is taken")
    end(worker)

    site.binary = KAHN
    site.launch_worker("--allow-programs")
    site.call("feed", "night", "turns", input=turns, check=False)
    code = site.call("wait", "night", check=False, timeout=120).returncode
    saved = site.call("cat", "night", "out").stdout
    pieces = (piece for at in range(0, len(new), 2000) if any(piece := new[at : at + 2000]))
    missing = sum(piece not in saved for piece in pieces)
    verdict(
        code == 0
        and saved not in (old, new)
        and f"the job has finished, and lacks {missing} of the file's sound frames",
        f"`wait` exits {code}, and what is saved is right",
    )
