"""A script submits a stage that has a set of texts, and a network file mends it, which would give the set another order.
Right: that is refused by name, whatever the state can tell. The control mends it from the script."""

from _clients import Site, conclude

SCRIPT = """
import kahn

NAMES = {{f"antenna {{number}}" for number in range(40)}}

class First(kahn.Stage):
    out = kahn.Out("u1", most=64)

    def fire(self, state):
        self.out.write(list(NAMES)[{place}].encode())

if __name__ == "__main__":
    network = kahn.Network("job")
    network.chain(network.add("first", First()), network.add("out", "sink"))
    network.save("saved.json")
"""

with Site() as site:
    for place, flags in enumerate([[], ["--mend"]]):
        assert site.python(site.write("stage.py", SCRIPT.format(place=place))).returncode == 0
        site.must("submit", "saved.json", *flags)
    network = site.network("job", {"first": {"kind": "python", "file": "stage.py"}, "out": {"kind": "sink"}})
    mend = site.kahn("submit", network, "--mend")
    site.must("submit", network, "--mend", "--afresh", "first")
conclude(b"another order" not in mend.stderr and f"the mend exits {mend.returncode}", "the mend is refused")
