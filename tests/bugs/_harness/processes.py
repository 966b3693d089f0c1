"""A temporary folder, and programs that run in it and end with it."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

KEY, SECRET = "kahn", "kahn-secret-1"


class Processes:
    """With $KEEP set, the folder is kept."""

    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="kahn-"))
        self.children, self.count = [], 0
        self.env = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("AWS_", "KAHN_", "ETCD", "MINIO_"))
            and not name.lower().endswith("_proxy")
        }
        # With these, no client looks for keys or a server anywhere else.
        self.env |= {
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_ENDPOINT_URL": "http://127.0.0.1:1",
        }
        self.env["ETCDCTL_API"] = "3"
        if level := os.environ.get("KAHN_LOG"):
            self.env["KAHN_LOG"] = level

    def __enter__(self):
        return self

    def __exit__(self, *_):
        end(*self.children)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def launch(self, *line, env={}, log=None, **more):
        """Starts a program. What it prints goes to the file `.log` of the result."""
        self.count += 1
        path = Path(self.dir, log or f"{self.count}.log")
        with open(path, "ab") as file:
            more = {"cwd": self.dir, "stdin": subprocess.DEVNULL, "stdout": file, "stderr": file} | more
            child = subprocess.Popen(list(map(str, line)), env=self.env | env, **more)
        child.log = path
        self.children.append(child)
        return child

    def execute(self, *line, check=True, timeout=60, env={}, may_time_out=False, **more):
        """Runs a program to its end. `.said` is its stderr. If it `may_time_out`, its exit code is then "timeout"."""
        more = {"cwd": self.dir} | more
        try:
            done = subprocess.run(
                list(map(str, line)), env=self.env | env, capture_output=True, timeout=timeout, **more
            )
        except subprocess.TimeoutExpired as late:
            if not may_time_out:
                raise
            done = subprocess.CompletedProcess(line, "timeout", late.stdout or b"", late.stderr or b"")
        done.said = (done.stderr if more.get("text") else done.stderr.decode(errors="replace")).strip()
        if check and done.returncode:
            raise RuntimeError(f"{line} exited {done.returncode}: {done.said}")
        return done

    def attempt(self, *line, input=b"", **more):
        return self.execute(*line, input=input, may_time_out=True, **more)


def end(*children, how=signal.SIGKILL):
    for child in children:
        child.send_signal(how)
    for child in children:
        child.wait()
