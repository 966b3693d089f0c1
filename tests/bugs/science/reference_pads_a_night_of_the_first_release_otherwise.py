"""df82f81 observes three recordings to their end, of which one is shorter. `observe --reference --changes` must give what that
night has saved. In the control they are all as long."""

import zlib

from _science import *

NIGHT = ["observe", "--name", "night", "--array", "array.toml", "--channels", 64, "--integration", 1]
BLOCK = 64 * 1024


def differing_sinks(last_blocks):
    with folder() as here:
        os.environ["KAHN_STORE"] = str(here / "store")
        sky = Sky(scattered(3, 30), [])
        sky.sources = [(*sky.zenith(), 0.3)]
        for number, (samples, blocks) in enumerate(zip(sky.samples(10 * BLOCK), [10, 10, last_blocks])):
            sky.write_dada(here / f"{number}.dada", samples[None, : blocks * BLOCK])
        sky.array_file(here / "array.toml", [f"{number}.dada" for number in range(3)])
        run(os.environ["OLD"], *NIGHT, "--workers", 1, "--threads", 1, cwd=here)
        last = status("night", here)
        (here / "status.json").write_text(json.dumps(last))
        kahn(*NIGHT, "--reference", "right", "--changes", "status.json", cwd=here)
        right = {path.stem: zlib.crc32(path.read_bytes()) for path in (here / "right").glob("*.bin")}
        return sorted(name for name, own in last["sinks"].items() if right.get(name) != own["crc32"])


assert not (differing := differing_sinks(10)), f"the control failed: {differing}"
differing = differing_sinks(4)
verdict(differing and f"its reference differs in {differing}", "its reference is the same")
