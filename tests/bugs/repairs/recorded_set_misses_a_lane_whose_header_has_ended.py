"""One of a stage's two lanes goes on without its header, which has ended. The job is cancelled, the stage's gain is `set`, and the job
is resumed.

docs/changes.md: "`set` records the change for its next run", and a process "that goes on with another input has the change refused
for all". Right: both get the gain, or `set` exits 2 and neither does. With --control both headers stay open."""

from _lanes import CONTROL, lanes, last_gain, submit

from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

with Site() as site:
    job = lanes(site, 1000 if CONTROL else 1, 1000)
    submit(site, *job)
    last_gain(site, 0, 5), last_gain(site, 1, 5)
    site.call("cancel", "job")
    done = site.call("set", "job", "scale_*", "gain=2", check=False)
    submit(site, *job)
    until(lambda: all(it.get("at") is not None for it in site.status("job")["changes"]), 90, "it is placed")
    used = [last_gain(site, lane, 40) for lane in (0, 1)]
    outcome = f"`set` exited {done.returncode}, and the gains are {used}"
    verdict((done.returncode, used) not in [(0, [2, 2]), (2, [1, 1])] and outcome, outcome)
