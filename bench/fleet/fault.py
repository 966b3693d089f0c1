"""Strikes the program that `fleet.keep` runs on this machine, and adds the time to REPORT/faults, for `fleet.report`."""

from __future__ import annotations

import argparse
import json
import multiprocessing
import os
import re
import signal
import time
from pathlib import Path

from cluster import kahn

THEFT_PERIOD = 0.008


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument(
        "fault",
        choices=["kill", "freeze", "slow", "drain", "other"],
        help="`other` is made by other means, and is only dated",
    )
    parser.add_argument("--role", default="worker", help="the name that `fleet.keep` was given")
    parser.add_argument("--at", type=float, default=0, help="the Unix time to wait for")
    parser.add_argument("--seconds", type=float, default=15, help="how long it stays frozen or slow")
    parser.add_argument("--share", type=float, default=0.25, help="of its cores that a slow one keeps")
    parser.add_argument(
        "--if-leads", action="store_true", help="do nothing, unless this worker is the leader"
    )
    parser.add_argument(
        "--if-owns", metavar="STATION", help="likewise, unless the map makes it that station's owner now"
    )
    return parser.parse_args()


def address(report: Path) -> str:
    return str(re.findall(r"listens on (\S+)", (report / "worker.log").read_text())[0])


def steal(core: int, share: float, seconds: float) -> None:
    """Leaves only this share of a core to everything else."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        while time.monotonic() < began + THEFT_PERIOD * (1 - share):
            pass
        time.sleep(THEFT_PERIOD * share)


def main() -> None:
    options = arguments()
    if options.if_owns:
        route = json.loads(kahn("map", "--json"))["routes"][options.if_owns]
        if route["listeners"][0] != address(options.report):
            return
    time.sleep(max(0, options.at - time.time()))
    stem = options.report / options.role
    # The log of the program's present start.
    log = (
        stem.with_suffix(".log").read_text().rpartition(": exited with ")[2]
        if options.fault != "other"
        else ""
    )
    leads = log.rfind("this worker leads") > log.rfind("this worker no longer leads")
    if options.if_leads and not leads:
        return
    with (options.report / "faults").open("a") as faults:
        print(f"{time.time():.2f} {options.fault} {'leader' if leads else options.role}", file=faults)
    if options.fault == "other":
        return
    pid = int(stem.with_suffix(".pid").read_text())
    if options.fault == "kill":
        os.kill(pid, signal.SIGKILL)
    elif options.fault == "freeze":
        os.kill(pid, signal.SIGSTOP)
        time.sleep(options.seconds)
        os.kill(pid, signal.SIGCONT)
    elif options.fault == "slow":
        for core in os.sched_getaffinity(pid):
            multiprocessing.Process(target=steal, args=(core, options.share, options.seconds)).start()
    else:
        print(kahn("drain", address(options.report)), end="")


if __name__ == "__main__":
    main()
