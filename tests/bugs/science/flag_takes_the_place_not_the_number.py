"""The array file numbers its antennas 1 to 6, as the products then call them, and `kahn set --flag 3` is given.
Right: antenna 3 of the products loses its weight, or the command refuses, or it says which antenna it has flagged."""

from _science import *


def flagged(first):
    with folder() as here:
        sky = Sky(scattered(6, 100), [])
        sky.array_file(
            here / "array.toml",
            None,
            top="start = 2024-03-05T14:00:00Z",
            each=[f"number = {first + place}" for place in range(6)],
        )
        with started(
            "observe",
            "--array",
            "array.toml",
            "--integration",
            4,
            "--seconds",
            6,
            "--pace",
            1,
            "--workers",
            2,
            cwd=here,
        ) as night:
            until(lambda: saved("observation", "weights_0", here))
            done = kahn("set", "observation", "--flag", 3, cwd=here, check=False)
            night.wait(120)
        products("uvh5", "observation", "out.uvh5", cwd=here)
        data = read_uvh5(here / "out.uvh5")
        autos = (data.time_array == data.time_array.max()) & (data.ant_1_array == data.ant_2_array)
        numbers = [int(number) for number in data.ant_1_array[autos & data.flag_array.all(axis=(1, 2))]]
        said = (done.stdout + done.stderr).strip()
        print(
            f"numbered from {first}: exit {done.returncode}, {said!r}; the UVH5 has antenna {numbers} flagged"
        )
        return done.returncode, numbers, said


assert flagged(0)[1] == [3], "the control is off"
code, numbers, said = flagged(1)
verdict(
    code == 0
    and numbers != [3]
    and "antenna_4" not in said
    and f"--flag 3 zeroed antenna {numbers} for good and left antenna 3 in, with exit 0",
    "the antenna is the one that was meant",
)
