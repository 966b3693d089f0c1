"""A table gives its antennas a `number` and no `station`, whose default is "the antenna's number in the file". One host
sends them all, each as its number. Only the antenna numbered 2 is dead.
Right: the observation's gaps are at that antenna, or the table is refused."""

import json
import time

from _live import *


def trial(numbers):
    with Cluster(3) as c:
        rows = "".join(f"A{number},{number},{9 * number},0,0,127.0.0.1\n" for number in numbers)
        (c.folder / "antennas.csv").write_text(f"name,number,east,north,up,sender\n{rows}")
        array = c.folder / "array.toml"
        array.write_text(
            f"latitude = 0\nlongitude = 0\nsample_rate = {RATE}\ncentre_frequency = 150e6\nchannels = 64\n"
            'beams = [{ ra = 0, dec = 0 }]\nantennas = "antennas.csv"\n'
        )
        mapped = c.kahn("map", "--array", array, "--json", check=False)
        if mapped.returncode == 2:
            return None
        routes = json.loads(mapped.stdout)["routes"]
        c.antennas({n: [int(it.split(":")[1]) for it in routes[str(n)]["listeners"]] for n in (0, 1)})
        time.sleep(1)
        c.kahn("observe", "--array", array, "--name", "night", "--seconds", 5, "--submit")
        assert c.reaches("night", "finished", 60), c.status("night")
        names = json.loads(c.kahn("cat", "night", "manifest").stdout)["names"]
        gaps = lambda place: c.status("night")["live_sources"][f"antenna_{place}"]["gap_bytes"]
        dead = comes_true(lambda: [name for place, name in enumerate(names) if gaps(place) > 3 * SECOND], 35)
        print(f"numbers {numbers}: the night has {dead} as dead")
        return dead


assert trial([0, 1, 2]) == ["A2"], "the control failed"
dead = trial([2, 0, 1])
verdict(
    dead not in (None, ["A2"])
    and f"A2 was dead, but the night has {dead} as dead: each antenna got another's samples",
    "each antenna got its own samples, or the table was refused",
)
