"""A worker of a job is drained. A moment later `kahn export --free` runs, while another worker is held up for under a second.
The export deletes an object that several workers share, before that worker's part of it is logged as saved.
Right: all that `status` calls saved can be exported. The control does the same in a job's first run, with no move."""

import time

from _freeing import checkpoints, drain_one, export_beside_a_pause, submit
from _moves import Cluster, join, state, until, verdict

# With no spare and under eight workers, each drain begins a new run. The last leaves three workers.
GROUPS, DRAINS, CLUSTERS = "abcdefg", 4, 3


def attempt():
    with Cluster() as cluster:

        def export_in_a_new_run(job, seen):
            until(lambda: checkpoints(cluster, job) - seen, "the run's first checkpoint", step=0.002)
            return export_beside_a_pause(cluster, job, leader)

        leader = join(cluster, "128MiB")
        for _ in GROUPS[1:]:
            join(cluster, "128MiB")
        for n in range(DRAINS // 2):
            submit(cluster, f"control{n}", GROUPS)
            assert not export_in_a_new_run(f"control{n}", set()), "the control fails too"
            cluster.kahn("cancel", f"control{n}")
        submit(cluster, "j", GROUPS)
        for n in range(DRAINS):
            time.sleep(1)
            seen = checkpoints(cluster, "j")
            drain_one(cluster, leader)
            if wrong := export_in_a_new_run("j", seen):
                break
        print(
            f"after {n + 1} drains: {state(cluster, 'j')}, with {[e['event'] for e in cluster.events('j')]}"
        )
        return wrong


wrong = next(filter(None, (attempt() for _ in range(CLUSTERS))), None)
verdict(wrong and f"saved output is gone: {wrong}", "all saved output was exported")
