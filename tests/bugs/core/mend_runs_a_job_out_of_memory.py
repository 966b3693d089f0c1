"""A job's backlog takes a quarter of its four workers' memory. A mend changes one number in it, and exits 0.
The job then stops as `out_of_memory`, though its workers have twice the room that it needs: placement fills one worker
to the brim by an estimate, the exact count finds that a little over, and no other layout is tried.
Right: the job goes on. The control cancels and resumes it instead."""

from _core import Cluster, verdict
from _delays import delay_lines, goes_on, require, start

BACKLOG = 64 << 20

faults = []
for lines in (3, 6):
    with Cluster() as cluster:
        start(cluster, 4, delay_lines(lines, BACKLOG))
        cluster.kahn("cancel", "j")
        cluster.submit(delay_lines(lines, BACKLOG), "--workers", 4)
        require(*goes_on(cluster, 30))
        mend = cluster.submit(delay_lines(lines, BACKLOG, amount=2), "--mend")
        goes, state = goes_on(cluster, 25)
        print(story := f"{lines} delay lines: mend exits {mend.returncode}, and the job is {state}")
        if not goes:
            faults.append(story)
verdict(not faults, faults[0] if faults else "the mended job goes on")
