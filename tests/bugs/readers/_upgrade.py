"""A job that the last release begins, and this one takes over."""

from _harness.waits import until


def upgrade_midway(site, old, file):
    """Returns what had been saved before the upgrade."""
    new, site.binary = site.binary, old
    worker = site.launch_worker("--allow-programs")
    site.call("submit", file)
    until(lambda: site.saved("night"), 30, "output is saved")
    worker.kill()
    worker.wait()
    assert site.status("night")["state"] != "finished"
    before = site.call("cat", "night", "out").stdout
    site.binary = new
    site.call("init")
    site.launch_worker("--allow-programs")
    return before
