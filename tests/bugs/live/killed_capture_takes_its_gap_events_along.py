"""Two captures journal an antenna that loses a frame every second. One is killed and restarted, later the other.
Right: the job's `gap` events count every lost byte, as they do with no kill."""

import time
from concurrent.futures import ThreadPoolExecutor

from _live import *


def trial(kills):
    with Cluster(1) as c:
        ports, start = [free_port(), free_port()], int(time.time()) + 4
        processes = {"antenna_0": {"kind": "live", "size": 10 * FRAME}, "out_0": {"kind": "sink"}}
        c.submit_network(
            {"name": "night", "processes": processes, "channels": [{"from": "antenna_0", "to": "out_0"}]}
        )
        capture = lambda n: c.spawn(
            [
                KAHN,
                "capture",
                "night",
                "--listen",
                f"127.0.0.1:{ports[n]}",
                "--peer",
                f"127.0.0.1:{ports[1 - n]}",
                "--senders",
                "127.0.0.1",
                "--stations",
                "0",
                "--sample-rate",
                RATE,
                "--start",
                start,
                "--seconds",
                45,
            ],
            f"capture{n}",
        )
        captures = [capture(0), capture(1)]
        c.antennas({0: ports}).loses = lambda station, frame, port: frame % FPS == 50
        for n, second in enumerate([26, 38] if kills else []):
            until(start + second)
            captures[n].kill()
            captures[n].wait()
            time.sleep(2)
            captures[n] = capture(n)
        assert c.reaches("night", "finished", 70)
        time.sleep(10)
        lost, told = (
            len(c.judge("night", 0, start)[1]) * FRAME,
            sum(event["gap_bytes"] for event in c.events("night", "gap")),
        )
        text = f"{lost} bytes were saved as gaps, and the events count {told}"
        print(f"{'with' if kills else 'no'} kills: {text}")
        return text if told < lost else None


with ThreadPoolExecutor() as pool:
    control, wrong = pool.map(trial, [False, True])
assert not control, f"the control failed: {control}"
verdict(wrong, "the events count every lost byte")
