"""Two lanes of a stage have two inputs each. Both inputs of one have ended, and it has read them all, but its last token waits for a
reader that is busy elsewhere. The other lane runs. The stage's gain is `set`.

docs/changes.md: "the processes that have ended are left out, and one that goes on with another input has the change refused for all".
This one has no input to go on with. Right: the running lane gets the gain. With --control the last token has been read."""

from _lanes import CONTROL, lanes, last_gain, submit

from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

with Site() as site:
    processes, channels = lanes(site, 3, 1000)
    processes |= {"numbers_0": {"kind": "count", "tokens": 3}, "go": {"kind": "live"}}
    processes |= {"gate": {"kind": "switch"}}
    channels.remove("scale_0>out_0")
    channels += ["go>gate.0", ("scale_0>gate.1", {"capacity": 8}), "gate>out_0"]
    submit(site, processes, channels)
    read = 3 if CONTROL else 1
    site.call("feed", "job", "go", "--keep-open", input=bytes(8 * read))
    until(lambda: site.saved("job", "out_0") == 8 * read, 90, "the first lane is read")
    last_gain(site, 1, 2)
    for _ in range(3):
        done = site.call("set", "job", "scale_*", "gain=2", check=False)
    gain = last_gain(site, 1, 20)
    outcome = f"`set` exited {done.returncode}, and the running lane's gain is {gain}"
    verdict(gain != 2 and outcome, outcome)
