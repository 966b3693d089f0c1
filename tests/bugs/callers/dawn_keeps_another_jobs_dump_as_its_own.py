"""Two sub-arrays see the same pulse. `kahn-products dumps` writes the first one's to `results/dumps`. Then `dawn` is run on the second, with `results`.

docs/products.md: "A dump is never replaced: one with other samples is refused", and `dawn` exits 0 only if all its products are written.
Right: `dawn` refuses, or the folder that it prints has its job's samples. With --control the first dump goes elsewhere."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.verdicts import verdict
from products._sky import Desk, Sky, scattered

with Desk() as desk:
    for number, job in enumerate(["core", "outer"]):
        sky = Sky(scattered(3, 50, number), [], channels=256, seed=number)
        pulse = sky.pulse(*sky.zenith(), 1.0, 40, 0.01, 0.3)
        recordings = sky.record(desk.dir / job, 5_000_000, pulses=[pulse])
        desk.observe(job, sky.array_file(desk.dir / f"{job}.toml", recordings))
    desk.products("dumps", "core", "elsewhere" if "--control" in sys.argv else "results/dumps")
    (own,) = desk.products("dumps", "outer", "own").stdout.decode().split()
    done = desk.products("dawn", "outer", "results", check=False)
    printed = Path("results/dumps", Path(own).name)
    right, held = ((desk.dir / folder / "antenna_0.vdif").read_bytes() for folder in (own, printed))
    verdict(
        done.returncode == 0
        and held != right
        and f"`dawn` exits 0, and {printed} has the other job's samples",
        f"`dawn` exits {done.returncode}, and passes off no other job's samples",
    )
