"""`kahn run`, with no word about programs, runs a job that reads a file on an S3 store. Another client mends the job to run a shell command.
Right: the command is not run, since `run` allows programs by itself only on a directory store. A job that reads no file is the control."""

import json
import os
import random
import socket
import time

from _guards import Cluster, conclude, until


def free_ports(count):
    while True:
        first = random.randrange(20000, 30000)
        try:
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            pass


def trial(c, name, processes, channels):
    processes = {"numbers": {"kind": "count", "rate": 5}, "out": {"kind": "sink"}, **processes}
    links = [{"from": a, "to": b} for a, b in [("numbers", "out"), *channels]]
    with open(f"{c.dir}/first.json", "w") as file:
        json.dump({"name": name, "processes": processes, "channels": links}, file)
    run = c.spawn("run", "first.json", "--workers", 1, "--threads", 1, "--memory", "256MiB")
    is_there = lambda: c.kahn("status", name, check=False).returncode == 0
    until(lambda: run.poll() is not None or is_there() and c.saved(name), 30, "output")
    processes["shell"] = {
        "kind": "command",
        "command": ["sh", "-c", f"touch {c.dir}/ran-{name}; cat"],
        "size": 64,
    }
    c.submit(name, processes, [("numbers", "shell"), ("shell", "out"), *channels], "--mend", check=False)
    time.sleep(6)
    run.kill()
    has_run = os.path.exists(f"{c.dir}/ran-{name}")
    print(f"{name}: the shell command ran: {has_run}")
    return has_run


with Cluster() as c:
    del c.env["KAHN_STORE"]
    port = int(os.environ.get("FIRST_PORT") or free_ports(5))
    servers = c.spawn(
        "cluster",
        "site",
        "--workers",
        1,
        "--threads",
        1,
        "--memory",
        "256MiB",
        "--port",
        port,
        "--disk-size",
        "300MiB",
    )
    try:
        until(lambda: "are up" in open(servers.log).read(), 90, "cluster")
        c.env |= dict(
            line[7:].strip().split("=", 1)
            for line in open(f"{c.dir}/site/environment")
            if line.startswith("export ")
        )
        # Only the store is wanted, so that the workers of `run` are the only ones.
        c.kahn("drain", f"127.0.0.1:{port + 4}")
        until(lambda: "worker-0 has ended" in open(servers.log).read(), 30, "end of the cluster's worker")
        with open(f"{c.dir}/in.txt", "w") as file:
            file.write("a line\n")
        assert not trial(c, "control", {}, [])
        has_run = trial(
            c,
            "reader",
            {"lines": {"kind": "read_lines", "path": "in.txt"}, "copy": {"kind": "sink"}},
            [("lines", "copy")],
        )
    finally:
        servers.terminate()
        servers.wait()
conclude(
    has_run,
    "on an S3 store, `run` lent its user to a command from another client",
    "`run` on a bucket allows no programs unasked",
)
