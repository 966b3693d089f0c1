"""Three workers with 200 MB of disk each run under a file-size limit of 900 MiB (`ulimit -f`, which Slurm passes on). A job must
spill some 40 MiB. Right: no worker dies; the job finishes, or is out of memory as with a refusing disk. The control has no limit."""

import resource

from _core import *


def trial(limit):
    with Cluster() as cluster:
        for _ in range(3):
            worker = cluster.worker("64MiB", disk=True, extra=("--disk-size", "200MB"))
            if limit:
                resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (limit, limit))
        cluster.submit(lagged(Net(), 65536, 1280), "--workers", 1)
        status = cluster.wait(timeout=20)
        codes = [worker.poll() for worker in cluster.workers]
        print(
            f"limit {limit}: {status['state']} ({status['cause']}), and the workers' exit codes are {codes}"
        )
        return status["state"], sum(code is not None for code in codes)


assert trial(None) == ("finished", 0), "the control fails too"
state, dead = trial(900 << 20)
verdict(
    not dead and state in ("finished", "out_of_memory"), f"{dead} of 3 workers died, and the job is {state}"
)
