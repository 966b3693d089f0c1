#!/usr/bin/env python3
"""Checks kahn's promises from outside, under random faults. It exits 1 if one was broken."""

import argparse
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from historian import hosts, memory, promises
from historian.cluster import Cluster, Layout, await_true
from historian.evidence import print_verdict
from historian.faults import Injector
from historian.history import History
from historian.record import Writer
from historian.recorder import Recorder
from historian.trials import TRIALS


def recorder_for(options: argparse.Namespace, store: str) -> Recorder:
    plan = {name: getattr(options, name) for name in ("seed", "seconds", "rate", "workers", "python")}
    recorder = Recorder(options.kahn, store, options.folder, **plan)

    def all_are_up() -> bool:
        recorder.poll_members()
        return len(recorder.members) >= int(options.workers)

    await_true(all_are_up, "the workers")
    return recorder


def print_paths_taken(logs: Path) -> None:
    """No promise rests on these. They show whether the run has tried the quick ways of recovering."""
    text = "".join(path.read_text(errors="replace") for path in logs.glob("*.log"))
    for words in (
        "is adopted",
        "is restored from its floors",
        "cannot use its floors",
    ):
        print(f"{text.count(words)} times a run {words}")


def local(options: argparse.Namespace) -> int:
    """Run a cluster in network namespaces, inject faults, record and judge. Needs root and nftables."""
    hosts.isolate()
    if options.python:
        source = Path(__file__).resolve().parents[2] / "python/src"
        os.environ.update(KAHN_ALLOW_PROGRAMS="1", KAHN_PYTHON=sys.executable, PYTHONPATH=str(source))
    layout = Layout(options.workers, options.minio, options.disks, options.clocks)
    cluster = Cluster(options.kahn, options.folder, layout)
    recorder = recorder_for(options, cluster.store)
    with ThreadPoolExecutor() as pool:
        recording = pool.submit(recorder.run)
        Injector(cluster, recorder, options.seed).run(options.seconds, options.faults)
        recording.result()
    for worker in cluster.workers:
        worker.kill()
    recorder.read_everything()
    for server in cluster.etcd + cluster.minio:
        server.kill()
    for disk in cluster.disks.values():
        disk.cut_power()
    print_paths_taken(cluster.hosts.logs)
    if (code := judge(options)) == 0:
        shutil.rmtree(cluster.data)
    return code


def trial(options: argparse.Namespace) -> int:
    """Put one promise through a fixed order of faults, in network namespaces. Needs root and nftables."""
    hosts.isolate()
    findings = TRIALS[options.name](options.kahn, hosts.Hosts(options.folder / "logs"), options.folder)
    return 0 if print_verdict(options.name, findings) else 1


def record(options: argparse.Namespace) -> int:
    """Load a running cluster that has no jobs yet, and record what its users see. You inject the faults."""
    recorder = recorder_for(options, options.store)
    recorder.run()
    recorder.read_everything()
    return 0


def worker(options: argparse.Namespace) -> int:
    """Run one worker of such a cluster, and record its peak memory."""
    line = [options.kahn, "worker", "--store", options.store, "--listen", options.listen]
    process = subprocess.Popen([*line, "--memory", str(options.memory)])
    memory.watch(process, options.listen, options.memory, Writer(options.folder / "memory.jsonl"))
    return process.wait()


def judge(options: argparse.Namespace) -> int:
    """Check every .jsonl file under the folder against the promises. See historian/record.py."""
    return 0 if promises.report(History(options.folder)) else 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for action in local, trial, record, worker, judge:
        command = commands.add_parser(action.__name__, help=action.__doc__, description=action.__doc__)
        command.set_defaults(action=action)
        add = command.add_argument
        add("folder", type=lambda text: Path(text).resolve(), help="where the record is kept")
        if action is not judge:
            add("--kahn", default=os.environ.get("KAHN", "kahn"), help="the binary (default: $KAHN)")
        if action in (record, worker):
            add("--store", required=True)
        if action in (local, record):
            add("--seed", type=int, required=True)
            add("--seconds", type=int, default=120, help="how long the sources and the faults last")
            add("--rate", type=int, default=1000, help="tokens a second from each source")
            add("--workers", type=int, default=6)
            add("--python", action="store_true", help="add a job with a Python stage")
        if action is local:
            add(
                "--minio", type=int, default=0, choices=[0, 1, 4], help="servers, beside etcd; 0: a directory"
            )
            add("--disks", action="store_true", help="put those on loop devices, and cut their power too")
            add("--clocks", action="store_true", help="make workers' clocks jump, with libfaketime")
            add("--faults", nargs="+", default=[], help="only these kinds, from historian/faults.py")
        if action is trial:
            add("name", choices=TRIALS)
        if action is worker:
            add("--listen", required=True)
            add("--memory", type=int, required=True, help="in bytes")
    options = parser.parse_args()
    return int(options.action(options))


if __name__ == "__main__":
    sys.exit(main())
