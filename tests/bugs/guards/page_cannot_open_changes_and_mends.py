"""A job gets a `kahn set` and a mend, and no move. Their lines in the page's timeline are clicked, and the metrics are read.
Right: each line opens, and `kahn_job_events_total{event="move"}` is the number of `move` events. The `resume` line is the control."""

import re
import shutil
import time

from _guards import Cluster, conclude, until
from playwright.sync_api import sync_playwright

QUIET = [
    "--disable-background-networking",
    "--disable-component-update",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]
with Cluster() as c, sync_playwright() as playwright:
    c.worker()
    c.watch()
    processes = {
        "numbers": {"kind": "count", "rate": 100},
        "a": {"kind": "add"},
        "b": {"kind": "add"},
        "out": {"kind": "sink"},
    }
    channels = [("numbers", "a"), ("a", "b"), ("b", "out")]
    c.submit("night", processes, channels)
    until(lambda: c.saved("night"), 30, "output")
    c.kahn("set", "night", "a", "amount=5")
    processes["b"]["amount"] = 2
    c.submit("night", processes, channels, "--mend")
    time.sleep(2)
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET)
    page = browser.new_page()
    page.goto(f"http://127.0.0.1:{c.port}/")
    page.wait_for_selector("#episodes li")
    time.sleep(3)
    faults = []
    for line in page.locator("#episodes li").all():
        line.click()
        time.sleep(1)
        print(
            repr(line.inner_text()),
            "->",
            page.inner_text("#waits-title"),
            repr(page.inner_text("#waits-body")[-60:]),
        )
        if page.inner_text("#waits-title") == "No answer":
            faults.append("a line opens as a JavaScript error")
    browser.close()
    moves = sum(event["event"] == "move" for event in c.events("night"))
    counted = float(re.search(r'event="move"} (\S+)', c.get("/metrics"))[1])
    faults += [f"the metrics count {counted:.0f} moves where there were {moves}"] if counted != moves else []
conclude(faults, "; ".join(faults), "changes and mends are shown as what they are")
