"""Two lanes of a stage are in lockstep. One has read 2 of its 5 headers, which have all come, and goes on without them after that. The
other has read 10. The stage's gain is `set`, and gets a position beyond the first lane's headers.

docs/changes.md: a process "that goes on with another input has the change refused for all". Right: both get the gain, or it is
refused and neither does. With --control the job is not in lockstep."""

from _lanes import CONTROL, lanes, last_gain, submit

from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    submit(site, *lanes(site, 5, 1000), lockstep=not CONTROL)
    last_gain(site, 0, 2), last_gain(site, 1, 10)
    done = site.call("set", "job", "scale_*", "gain=2", check=False)
    used = [last_gain(site, lane, 40) for lane in (0, 1)]
    outcome = f"`set` exited {done.returncode}, and the gains are {used}"
    verdict((done.returncode, used) not in [(0, [2, 2]), (2, [1, 1])] and outcome, outcome)
