"""VDIF files have threads 0 and 1 (X and Y), and in one of them thread 0 lacks its first 20 frames, which is 32 ms.
Right: that costs only those frames. One polarisation still plays thread 0, and two polarisations still run."""

from _science import *

ANTENNAS = 4


def faults(here, sky, lacking):
    frames = np.fromfile(here / "whole.vdif", "u1").reshape(-1, 2, 8032)
    kept = np.ones(frames.shape[:2], bool)
    kept[:lacking, 0] = False
    frames[kept].tofile(here / "0.vdif")
    found = []
    for sky.polarisations in (1, 2):
        name = f"lacks{lacking}pol{sky.polarisations}"
        sky.array_file(here / "array.toml", [f"{antenna}.vdif" for antenna in range(ANTENNAS)])
        done = kahn("observe", "--array", "array.toml", "--name", name, "--workers", 2, cwd=here, check=False)
        if done.returncode:
            found.append(
                f"{sky.polarisations} polarisations exit {done.returncode}: {done.stderr.strip().split(': ')[-1]}"
            )
            continue
        products("uvh5", name, "out.uvh5", cwd=here)
        data = read_uvh5(here / "out.uvh5")
        ratios = data.data_array[:, 1:, 0] / sky.visibility(data)[:, 1:]
        own = (data.ant_1_array == 0) & (data.ant_2_array != 0)
        others = (data.ant_1_array != 0) & (data.ant_1_array != data.ant_2_array)
        ratio = abs(ratios[own].mean() / ratios[others].mean())
        print(
            f"{name}: antenna 0's XX is {ratio:.2f} of the others', with {1 - data.flag_array[own].mean():.0%} unflagged"
        )
        if ratio < 0.8:
            found.append(
                f"one polarisation exits 0 with antenna 0's Y in place of its X (XX is {ratio:.2f} of the truth)"
            )
    return found


with folder() as here:
    sky = Sky(scattered(ANTENNAS, 50), [], polarisations=2)
    sky.sources = [(*sky.zenith(), 0.2)]
    samples = sky.samples(12 * 262_144, deviation=0.5)
    for antenna in range(ANTENNAS):
        sky.write_vdif(here / f"{antenna or 'whole'}.vdif", samples[2 * antenna :][:2])
    write = sky.array_file
    sky.array_file = lambda path, inputs: write(path, inputs, model=[])
    assert not faults(here, sky, 5), "the control, which lacks 5 frames, is off"
    verdict("; ".join(faults(here, sky, 20)), "the missing frames cost only themselves")
