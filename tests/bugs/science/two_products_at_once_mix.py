"""Two `kahn-products filterbank` commands, one with `--stokes`, write to one folder at the same time.
Right: each file that appears is whole, and so is what one command or the other gives alone."""

import filecmp

from _science import *

with folder() as here:
    kahn(
        "observe",
        "--antennas",
        2,
        "--polarisations",
        2,
        "--channels",
        64,
        "--beams",
        4,
        "--seconds",
        30,
        "--workers",
        2,
        cwd=here,
    )
    requests = {"power": [], "stokes": ["--stokes"]}
    for name, options in requests.items():
        products("filterbank", "observation", name, *options, cwd=here)
    for attempt in range(6):
        commands = [
            subprocess.Popen(
                ["kahn-products", "filterbank", "observation", "both", *options],
                cwd=here,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for options in requests.values()
        ]
        codes = [command.wait(120) for command in commands]
        files = sorted((here / "both").glob("*.fil"))
        mixed = [
            file.name
            for file in files
            if not any(filecmp.cmp(file, here / name / file.name, False) for name in requests)
        ]
        print(f"attempt {attempt}: exits {codes}; mixed files: {mixed}")
        if mixed:
            break
        for file in files:
            file.unlink()
    verdict(
        mixed and f"{len(mixed)} files are a mixture of the two, and the commands exited {codes}",
        "every file is whole",
    )
