"""The workers have heard channels 0 to 15. A night of channels 4 to 19 that starts in that past would save the old channels
under the new ones' frequencies. It must be refused, before the map changes and after, and one that starts later must run."""

import time

from _spectra import Board, Night

from _harness.verdicts import verdict
from _harness.waits import sleep_until

with Night() as night:
    engines, wrong = Board(), []
    night.write_array(engines, 2)
    night.start_workers(3)
    night.listen(engines)
    past = int(time.time()) + 3
    sleep_until(past + 3)
    engines.first_channel = 4
    night.write_array(engines, 2)
    start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(past))
    for when in "before", "after":
        mapped = night.call("map", "--json").stdout
        done = night.call(
            "observe", "--array", "array.toml", "--start", start, "--seconds", 2, "--submit", check=False
        )
        if (
            done.returncode != 2
            or "`spectra`" not in done.said
            or night.call("map", "--json").stdout != mapped
        ):
            wrong.append(f"{when} the map's change, it exits {done.returncode}: {done.said}")
        night.call("map", "--array", "array.toml")
    night.observe(2)
    verdict("\n".join(wrong), "both were refused, and a later night ran")
