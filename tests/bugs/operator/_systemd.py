"""The real systemd of tests/deployment, with etcd, MinIO and the worker's unit as docs/systemd.md installs it. It needs root."""

import contextlib
import re
import sys
import tempfile
import time
from pathlib import Path

from _operators import KAHN
from _own_kinds import SOURCE

sys.path.insert(0, str(SOURCE / "tests/deployment"))
import test_systemd
from conftest import Sandbox

CLIENT = test_systemd.KAHN
STORE = test_systemd.STORE


@contextlib.contextmanager
def machine(store=STORE):
    with (
        contextlib.contextmanager(test_systemd.group.__wrapped__)() as group,
        tempfile.TemporaryDirectory(prefix="kahn-") as folder,
    ):
        sandbox = Sandbox(Path(folder))
        try:
            sandbox.boot(test_systemd.BOOT.format(group=group))
            sandbox.shows("systemctl is-system-running", "running")
            sandbox.run(f"{store}\ninstall {KAHN} /usr/local/bin/kahn")
            sandbox.shows(f"{CLIENT} init --etcd https://127.0.0.1:2379", "is ready")
            steps = re.search("```sh\n(.*?)```", (SOURCE / "docs/systemd.md").read_text(), re.DOTALL)[1]
            sandbox.run(f"cd {SOURCE}\n" + re.sub(".*sysctl.*\n", "", steps))
            yield sandbox
        finally:
            sandbox.outer.kill()
            sandbox.outer.wait()


def comes_true(look, seconds):
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return found
