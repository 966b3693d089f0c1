"""A job with a backlog runs on four workers, and one is killed. The job stays `paused`, as one that "does not fit on
the 3 workers that are left", though three hold it with room to spare: placement fills one worker to the brim by an
estimate, the exact count finds that a little over, and no other layout is tried.
Right: it saves again. The control runs the same job on three workers from its start."""

from _core import Cluster, verdict
from _delays import delay_lines, goes_on, start

faults = []
for lines in (3, 4):
    net = delay_lines(lines, 64 << 20, loop=True)
    with Cluster() as cluster:
        start(cluster, 3, net)
    with Cluster() as cluster:
        start(cluster, 4, net)
        cluster.workers[-1].kill()
        goes, state = goes_on(cluster, 25)
        print(story := f"{lines} delay lines: after the kill the job is {state}")
        if not goes:
            faults.append(story)
            break
verdict(not faults, faults[0] if faults else "the job goes on with three workers")
