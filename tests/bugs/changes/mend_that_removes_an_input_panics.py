"""A `gather`, `zip` or `merge` waits on a quiet source, and a mend takes that source away.
Right: the mend is refused and asks for `--afresh`, or the job goes on to its end."""

import time

from _changes import Cluster, conclude, network


def job(kind, inputs):
    rates = [500, 500, 0.001][:inputs]
    processes = {
        f"s{n}": {"kind": "count", "tokens": 1500, "rate": rate, "start": n, "step": 3}
        for n, rate in enumerate(rates)
    }
    processes |= {"join": {"kind": kind}, "out": {"kind": "sink"}}
    return network("job", processes, [f"s{n}>join.{n}" for n in range(inputs)] + ["join>out"])


def trial(kind, *flags):
    with Cluster(2) as cluster:
        cluster.submit(job(kind, 3))
        cluster.until(lambda: cluster.saved("job", "out") > 0)
        time.sleep(1)
        if cluster.submit(job(kind, 2), "--mend", *flags, check=False).returncode == 2:
            return []
        end = cluster.run("wait", "job", check=False)
        print(kind, *flags, "wait exit", end.returncode, end.text)
        return [f"{kind}: the mend exits 0, and then {end.text}"] if end.returncode else []


assert not trial("gather", "--afresh", "join"), "the control went wrong"
conclude(trial("gather") + trial("zip") + trial("merge"), "refused, or the job finished")
