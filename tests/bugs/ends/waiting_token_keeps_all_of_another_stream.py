"""A `select` passes all of a live stream to a sink. One token of a second live stream waits at its other input, behind a stage. From
then on nothing of the first stream is freed, though all of it has passed the join and is saved. So the store fills up.

docs/promises.md: "Old checkpoints, journal and log records are collected", and "Memory and space stay flat, apart from output".
Right: the saved stream is freed. With --control no token waits."""

import itertools
import sys

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import conclude
from _harness.waits import comes_true, until

PIECE = 1 << 16

processes = {name: {"kind": "live", "size": 4096} for name in ("main", "spare")}
processes |= {f"{name}_offset": {"kind": "add"} for name in ("main", "spare")}
processes |= {"which": {"kind": "count", "step": 0}, "pick": {"kind": "select"}, "out": {"kind": "sink"}}
channels = ["main>main_offset", "spare>spare_offset", "main_offset>pick.1", "spare_offset>pick.2", "pick>out"]
channels += [("which>pick.0", {"capacity": 64})]

with Site() as site:
    site.launch_worker()
    site.call("submit", site.network_file(network("job", processes, channels)))
    if "--control" not in sys.argv:
        site.call("feed", "job", "spare", "--keep-open", input=bytes(4096))
    pieces = itertools.count(1)

    def is_freed():
        length = next(pieces) * PIECE
        site.call("feed", "job", "main", "--keep-open", input=bytes(length))
        until(lambda: site.saved("job") == length, 60, "the piece is saved")
        return site.status("job")["live_sources"]["main"]["trimmed"] > 2 * PIECE

    is_right = comes_true(is_freed, 90)
    freed = site.status("job")["live_sources"]["main"]["trimmed"]
    outcome = f"{site.saved('job')} bytes are saved and {freed} are freed"
    conclude(not is_right, outcome, outcome)
