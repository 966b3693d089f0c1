"""VDIF files of 1.6 s state no rate, the array file gives it, and one file lacks the last frame of its first second.
Right: as for any other frame, that costs only the frame."""

from _science import *

with folder() as here:
    sky = Sky(scattered(2, 50), [])
    for name, stream in zip(("whole", "1"), sky.samples(4_000_000, deviation=0.5)):
        sky.write_vdif(here / f"{name}.vdif", stream[None], edv=0)
    frames = np.fromfile(here / "whole.vdif", "u1").reshape(-1, 8032)
    sky.array_file(here / "array.toml", ["0.vdif", "1.vdif"], top="sample_rate = 2.5e6")
    done = {}
    for lost in (620, 624):
        np.delete(frames, lost, axis=0).tofile(here / "0.vdif")
        done[lost] = kahn(
            "observe", "--array", "array.toml", "--name", f"lost{lost}", "--workers", 1, cwd=here, check=False
        )
    assert done[620].returncode == 0, "the control is off"
    verdict(
        done[624].returncode
        and f"one lost frame has the observation refused: {done[624].stderr.strip().replace(str(here), '.')}",
        "the frame costs only itself",
    )
