"""A night with a lossy antenna finishes, and the array is mapped at another rate at once, while its last gaps are in no event yet.
Right: its events place the zeros that it has saved, and no others."""

import time

from _live import RATE, Cluster, comes_true, spans, verdict

with Cluster(3) as cluster:
    antennas = cluster.antennas(cluster.map({0: [0, 1, 2]}))
    antennas.loses = lambda station, frame, port: frame % 50 == 0
    file, start = cluster.array_file({0: [0, 1, 2]}), int(time.time()) + 3
    file.write_text(file.read_text().replace(f"sample_rate = {RATE}", f"sample_rate = {2 * RATE}"))
    cluster.submit("night", [0], start, 15)
    cluster.kahn("wait", "night")
    assert comes_true(lambda: cluster.kahn("map", "--array", file, check=False).returncode == 0, 40)
    zeros = cluster.judge("night", 0, start)[1]
    comes_true(lambda: cluster.reported("night", 0) == zeros, 15)
    differing = sorted(set(zeros) ^ set(cluster.reported("night", 0)))
    verdict(
        differing and f"the events and the zeros differ at {spans(differing)}", f"{len(zeros)} gaps are told"
    )
