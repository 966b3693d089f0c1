"""An unchanged script, whose stage uses a set of strings, submits its job, and is run again after a cancel. It must
resume the job."""

from _clients import Site, conclude

SCRIPT = """
import kahn
import numpy as np


class Errors(kahn.Stage):
    lines = kahn.In(np.uint8)
    count = kahn.Out(np.uint64, shape=1)

    def fire(self, state, lines):
        self.count.write(sum(word in LEVELS for word in lines.tobytes().decode().split()))


network = kahn.Network("job")
network.chain(network.add("log", "read_lines", path="log.txt"), network.add("errors", Errors()),
              network.add("out", "sink"))
kahn.Cluster().submit(network)
"""


def refusals(levels):
    with Site() as site:
        site.write("log.txt", "ERROR one\nINFO two\n")
        script = site.write("job.py", SCRIPT.replace("LEVELS", levels))
        assert site.python(script).returncode == 0
        site.must("cancel", "job")
        failed = [done.stderr for done in (site.python(script) for _ in range(5)) if done.returncode]
        print(
            f"{levels}: {len(failed)} of 5 runs refused",
            *(text.strip().splitlines()[-2] for text in failed[:1]),
        )
        return len(failed)


assert not refusals('("WARN", "ERROR", "FATAL", "PANIC")'), "the control failed"
count = refusals('{"WARN", "ERROR", "FATAL", "PANIC"}')
conclude(count and f"{count} of 5 runs of the same script were refused as a different network", "it resumes")
