"""A Python stage writes `[values.min(), values.max()]` of uint64 to a uint8 port. As with an array or a single NumPy
value of the wrong type, that must be refused, and not saved wrapped round."""

import kahn
import numpy as np
from _clients import KAHN, Site, conclude


class Extremes(kahn.Stage):
    values = kahn.In(np.uint64)
    extremes = kahn.Out(np.uint8, shape=2)

    def __init__(self, form):
        self.form = form

    def fire(self, state, values):
        pair = [values.min(), values.max()]
        self.extremes.write({"array": np.array(pair), "ints": list(map(int, pair)), "list": pair}[self.form])


def attempt(form):
    with Site() as site:
        network = kahn.Network("job")
        network.chain(
            network.add("numbers", "count", tokens=1, start=300),
            network.add("extremes", Extremes(form)),
            network.add("out", "sink"),
        )
        try:
            saved = kahn.Cluster(site.store, binary=KAHN).run(network, workers=1).read("out").tolist()
        except kahn.KahnError:
            print(f"{form}: refused")
            return False
        print(f"{form}: 300 and 300 were saved as {saved}")
        return True


assert not attempt("array") and not attempt("ints"), "the control failed"
conclude(
    attempt("list") and "a list of NumPy values was converted with loss, and the job finished",
    "it was refused",
)
