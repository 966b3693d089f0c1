"""A job with a backlog of 100 MiB is out of memory on a worker of 64 MiB. A worker of 1 GiB is started, and the job is submitted
again, with `--workers 1` or without. Right: it resumes. In the control the small worker has been stopped first."""

from _moves import *


def trial(is_small_up, *flags):
    with Cluster() as cluster:
        small = join(cluster, "64MiB")
        processes, channels = delay_line("", 100, "a")
        job = network("j", processes | {"out": {"kind": "sink"}}, [*channels, ("join", "out")])
        cluster.submit(job, *flags)
        assert cluster.kahn("wait", "j").returncode == 4
        join(cluster, "1GiB")
        if not is_small_up:
            assert cluster.kahn("drain", small).returncode == 0
        time.sleep(1)
        cluster.submit(job, *flags)
        is_well = goes_on(cluster, "j")
        print(f"the small worker is {'up' if is_small_up else 'gone'}, flags {flags}: {state(cluster, 'j')}")
        return is_well


assert trial(False), "the control fails too"
results = [trial(True), trial(True, "--workers", 1)]
verdict(not all(results) and "the job is out of memory again, beside an idle worker of 1 GiB", "it resumed")
