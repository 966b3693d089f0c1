"""Namespaces in which real Slurm and systemd run, and which nothing that they start can leave or outlive."""

import os
import subprocess
import time
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
KAHN = Path(os.environ.get("KAHN", REPOSITORY / "target/release/kahn")).resolve()
SERVERS = Path(os.environ.get("KAHN_SERVICES_DIR", REPOSITORY / "target/services")).resolve() / "programs/bin"


class Sandbox:
    """A machine with its own network, processes and mounts, whose first process is a script."""

    repository, kahn = REPOSITORY, KAHN

    def __init__(self, directory):
        self.directory, self.outer, self.first = directory, None, None
        self.environment = {name: os.environ[name] for name in ["PATH", "PYTHONPATH"] if name in os.environ}
        self.environment["PATH"] = f"{KAHN.parent}:{self.environment['PATH']}:{SERVERS}:/usr/sbin:/sbin"

    def boot(self, script):
        isolate = ["unshare", "--net", "--pid", "--uts", "--ipc", "--mount-proc", "--fork", "--kill-child"]
        ready = self.directory / "booted"
        with (self.directory / "boot.log").open("w") as log:
            self.outer = subprocess.Popen(
                [
                    *isolate,
                    "bash",
                    "-ec",
                    f"ip link set lo up; mount -t tmpfs none /run; : >{ready}\n{script}",
                ],
                cwd=self.directory,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self.eventually(ready.exists)
        self.first = Path(f"/proc/{self.outer.pid}/task/{self.outer.pid}/children").read_text().strip()

    def run(self, script, check=True):
        """Returns all that the script prints."""
        enter = ["nsenter", "--target", self.first, "--net", "--pid", "--uts", "--ipc", "--mount"]
        result = subprocess.run(
            [*enter, "bash", "-ec", f"cd {self.directory}\n{script}"],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=180,
            check=False,
        )
        assert not (check and result.returncode), result.stdout
        return result.stdout

    def shows(self, script, text):
        self.eventually(lambda: text in self.run(script, check=False))

    def eventually(self, look):
        deadline = time.monotonic() + 120
        while not look():
            logs = {log.name: log.read_text()[-1500:] for log in self.directory.glob("*.log")}
            assert self.outer.poll() is None and time.monotonic() < deadline, logs
            time.sleep(0.2)


@pytest.fixture
def sandbox(tmp_path):
    sandbox = Sandbox(tmp_path)
    yield sandbox
    if sandbox.outer:
        sandbox.outer.kill()
        sandbox.outer.wait()
