"""One Python stage passes tokens to another, and some wait between them. A mend gives both ends another layout of the same size:
records with swapped fields, which pass a `gather` with a second source; or a matrix that is turned round.

docs/changes.md refuses a mend if waiting tokens become "of another type". Right: it is refused, or every token keeps its values.
With --control the records go straight to their reader."""

import numpy as np
from _endings import CONTROL

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

STAGES = """
import kahn
import numpy as np


def layout(is_record, is_turned):
    way = -1 if is_turned else 1
    return ([("ra", "<f8", 3), ("dec", "<f8", 3)][::way], 1) if is_record else (np.float64, (2, 3)[::way])


def rows(token):
    if token.dtype.names:
        return token["ra"][0], token["dec"][0]
    return token if len(token) == 2 else token.T


class Find(kahn.Stage):
    number = kahn.In(np.uint64, 1)
    progress = kahn.Out(np.uint64, 1)

    def __init__(self, is_record, is_turned):
        self.found = kahn.Out(*layout(is_record, is_turned))

    def fire(self, state, number):
        token = np.zeros(self.found.shape, self.found.dtype)
        ra, dec = rows(token)
        ra[:], dec[:] = [0, 1, 2], [3, 4, 5]
        self.found.write(token)
        self.progress.write(number)


class Report(kahn.Stage):
    go = kahn.In(np.uint64, 1)
    places = kahn.Out(np.float64, 6)

    def __init__(self, is_record, is_turned):
        self.found = kahn.In(*layout(is_record, is_turned))

    def fire(self, state, go, found):
        self.places.write(np.concatenate(rows(found)))
"""


def submit(job, is_turned, *flags):
    processes = {name: {"kind": "live"} for name in ("numbers", "go")}
    processes |= {name: {"kind": "sink"} for name in ("progress", "out")}
    parameters = {"is_record": job != "matrix", "is_turned": is_turned}
    for name in "find", "report":
        processes[name] = {
            "kind": "python",
            "file": "stages.py",
            "class": name.title(),
            "parameters": parameters,
        }
    channels = ["numbers>find", "find.progress>progress", "go>report.go", "report>out"]
    if job == "gather":
        processes |= {"mix": {"kind": "gather", "counts": [100, 1]}, "more": {"kind": "live", "size": 48}}
        channels += ["find.found>mix.0", "more>mix.1", "mix>report.found"]
    else:
        channels += ["find.found>report.found"]
    return site.call("submit", site.network_file(network(job, processes, channels)), *flags, check=not flags)


with Site() as site:
    (site.dir / "stages.py").write_text(STAGES)
    site.launch_worker("--allow-programs", memory="2GiB")
    wrong = []
    for job in ["straight"] if CONTROL else ["gather", "matrix"]:
        submit(job, False)
        site.call("feed", job, "numbers", "--keep-open", input=bytes(8))
        until(lambda job=job: site.saved(job, "progress"), 90, "the token is written")
        mend = submit(job, True, "--mend")
        assert mend.returncode == 0 or "its old type" in mend.said, mend.said
        site.call("feed", job, "go", "--keep-open", input=bytes(8))
        until(lambda job=job: site.saved(job), 90, "the token is read")
        values = np.frombuffer(site.call("cat", job, "out").stdout, "<f8").tolist()
        wrong += [f"with a {job}, 0 to 5 became {values}"] * (values != list(range(6)))
    verdict("; ".join(wrong), "every token has its values")
