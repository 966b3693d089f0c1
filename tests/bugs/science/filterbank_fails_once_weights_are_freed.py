"""A night's weights, gains and log are archived and freed, and its beams are whole. `kahn-products filterbank` must exit 0.
The control frees nothing. An argument names the binary that observes, such as that of df82f81."""

import sys

from _science import KAHN, folder, kahn, products, run, verdict

NIGHT = ["--antennas", 6, "--channels", 64, "--seconds", 2, "--integration", 4, "--workers", 1]

with folder() as here:
    run(sys.argv[1] if sys.argv[1:] else KAHN, "observe", *NIGHT, cwd=here)
    products("filterbank", "observation", "control", cwd=here)
    for number, sinks in enumerate(["weights_*", "gains", "rfi_log"]):
        kahn("export", "observation", "archive", "--sink", sinks, "--free", cwd=here)
        done = products("filterbank", "observation", f"beams{number}", cwd=here, check=False)
        print(done.stderr)
        if done.returncode:
            break
verdict(done.returncode and f"it exits {done.returncode}: {done.stderr.splitlines()[-1]}", "it exits 0")
