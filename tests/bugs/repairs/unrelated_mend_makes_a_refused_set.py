"""A stage's gain is 1 in its file, and `set` makes it 2. Its header ends, in lockstep. `set gain=1` exits 2 with "nothing is changed". Later a mend
only adds a separate generator and its sink.

docs/changes.md: "After a mend, the change stays with the processes of that name". Right: the gain stays 2. With --control the refused
`set` is left out."""

from _lanes import CONTROL, lanes, last_gain, submit

from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    processes, channels = lanes(site, 5)
    submit(site, processes, channels, lockstep=True)
    last_gain(site, 0, 2)
    site.call("set", "job", "scale_0", "gain=2")
    assert last_gain(site, 0, 10) == 2
    if not CONTROL:
        assert "nothing is changed" in site.call("set", "job", "scale_0", "gain=1", check=False).said
    assert last_gain(site, 0, 20) == 2
    processes |= {"other": {"kind": "count", "tokens": 3}, "others": {"kind": "sink"}}
    mend = submit(site, processes, [*channels, "other>others"], "--mend", lockstep=True)
    gain = last_gain(site, 0, 30)
    outcome = f"after the mend the gain is {gain}; it said {mend.stdout.decode() + mend.said!r}"
    verdict(gain != 2 and outcome, outcome)
