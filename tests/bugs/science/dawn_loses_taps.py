"""`kahn-products dawn` on nights with taps called `flags`, `beam_deviations` and `stage2`.
Right: it exits 0, `raw/` has each tap's sinks, and the beams and visibilities are written (or `observe` refuses the name)."""

from _science import *


def fault(tap, stream):
    with folder() as here:
        taps = json.dumps({"taps": [{"name": tap, "from": stream}]})
        done = kahn(
            "observe",
            "--antennas",
            4,
            "--seconds",
            2,
            "--own-stages",
            taps,
            "--workers",
            2,
            cwd=here,
            check=False,
        )
        if done.returncode == 2:
            return None
        assert done.returncode == 0, done.stderr
        done = products("dawn", "observation", "out", cwd=here, check=False)
        written = sorted(os.listdir(here / "out"))
        print(f"{tap}: exit {done.returncode}; wrote {written}; {done.stderr.strip()}")
        if done.returncode:
            return f"with a tap `{tap}`, dawn exits {done.returncode} and writes no beams or visibilities"
        if not (here / "out" / "raw" / f"{tap}_0.bin").exists():
            return f"dawn exits 0, and the {saved('observation', f'{tap}_0', here)} bytes of `{tap}_0` are in no product"


assert not fault("flags", "rfi_filter.flags"), "the control is off"
faults = [fault("beam_deviations", "baseline.deviations"), fault("stage2", "rfi_filter.levels")]
verdict("; ".join(filter(None, faults)), "every tap is in raw/")
