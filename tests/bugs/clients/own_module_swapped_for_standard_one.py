"""A Python stage uses the user's own `statistics.py`, which lies beside the script. Workers must run that code, as
`Trial` does, and not the standard library's module of that name; or the stage must be refused."""

from _clients import Site, conclude

MODULE = """
def variance(values):
    mean = sum(values) / len(values)
    return sum((value - mean) ** 2 for value in values) / len(values)
"""
SCRIPT = """
import kahn
import numpy as np
from MODULE import variance


class Spread(kahn.Stage):
    values = kahn.In(np.uint8)
    spread = kahn.Out(np.float64, shape=1)

    def fire(self, state, values):
        self.spread.write(float(variance(values.tolist())))


try:
    tried = kahn.Trial(Spread()).feed(values=[[1, 3]]).check()["spread"][0][0]
    network = kahn.Network("job")
    network.chain(network.add("pairs", "read_records", path="pairs.bin", size=2), network.add("spread", Spread()),
                  network.add("out", "sink"))
    print(tried, kahn.Cluster().run(network, workers=1).read("out", np.float64)[0])
except kahn.KahnError:
    print("refused")
"""


def attempt(name):
    with Site() as site:
        site.write(f"{name}.py", MODULE)
        site.write("pairs.bin", b"\1\3")
        done = site.python(site.write("job.py", SCRIPT.replace("MODULE", name)))
        assert done.returncode == 0, done.stderr
        print(f"{name}.py: the trial and the job gave {done.stdout.strip()}; right is 1.0 1.0")
        return done.stdout.strip() not in ("1.0 1.0", "refused")


assert not attempt("my_statistics"), "the control failed"
conclude(
    attempt("statistics") and "the workers ran the standard library's function, and the job finished",
    "the user's code ran, or was refused",
)
