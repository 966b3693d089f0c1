"""A job with `--workers 1` runs on a worker of 200 MiB. Two more of 200 MiB and one of 64 MiB are spares. Its worker is killed.
Right: it saves again within 10 s, on a spare that can hold it. The control has no small spare. `drain` is tried in the same way."""

from _moves import *


def trial(has_small, how):
    with Cluster() as cluster:
        join(cluster, "200MiB")
        for _ in range(2):
            join(cluster, "200MiB")
        cluster.submit(large_tokens("j", "a", 5), "--workers", 1)
        until(lambda: cluster.saved("j"), "output")
        if has_small:
            join(cluster, "64MiB")
        time.sleep(1)
        (own,) = cluster.status("j")["workers"]
        said = ""
        if how == "killed":
            cluster.workers[own].kill()
        elif (done := cluster.kahn("drain", own)).returncode:
            said = f"; drain says: {done.stderr.decode().strip()}"
        time.sleep(1)
        is_well = goes_on(cluster, "j", 10) and not said
        print(f"{'a' if has_small else 'no'} small spare, {how}: {state(cluster, 'j')}{said}")
        return is_well


assert trial(False, "killed") and trial(False, "drained"), "the control fails too"
wrong = [how for how in ("killed", "drained") if not trial(True, how)]
verdict(
    wrong and f"two spares could hold the job, but not when its worker is {' or '.join(wrong)}", "it moved"
)
