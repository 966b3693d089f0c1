"""Two Python stages that begin on two workers, and then share one."""

import sys
from pathlib import Path

import kahn
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))
from connectors._connectors import Site, is_control, trimmed, until


def saved_by(stages):
    """What each named stage makes of eight ones. One worker is killed after four, unless this is the control."""
    with Site() as site:
        network = kahn.Network("neighbours")
        for name, stage in stages.items():
            parts = ("in", "live"), ("stage", stage), ("out", "sink")
            network.chain(*(network.add(f"{name}_{part}", kind, group=name) for part, kind in parts))
        workers = [site.worker() for _ in stages]
        site.await_workers(2)
        job = site.cluster.submit(network, workers=2)

        def feed(**more):
            for name in stages:
                with job.feed(f"{name}_in", **more) as feeder:
                    feeder.write(np.ones(4))

        feed(keep_open=True)
        until(lambda: all(trimmed(job, f"{it}_in") == 32 for it in stages), 50, "a checkpoint", 0.5)
        if not is_control():
            workers[1].kill()
        feed(offset=32)
        try:
            job.wait(60)
        except (kahn.JobStopped, TimeoutError) as stop:
            assert "did something else when it was tried again" in str(stop), stop
            return f"only a part, since {stop}"
        return {it: job.read(f"{it}_out", np.float64).tolist() for it in stages}
