"""Times plain puts to the store's bucket beside a job, as any other client of the store would see them."""

from __future__ import annotations

import itertools
import os
import subprocess
import threading

OBJECT_BYTES = 256_000
PERIOD = 0.25
# One that fails, or takes longer, counts as this many seconds.
LONGEST = 20


def put(url: str) -> float:
    keys = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", keys]
    request = [
        "--request",
        "PUT",
        "--header",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        "--data-binary",
        "@-",
    ]
    timing = ["--max-time", str(LONGEST), "--output", os.devnull, "--write-out", "%{time_total}"]
    command = ["curl", "--silent", "--fail", "--noproxy", "*", *signing, *request, *timing, url]
    done = subprocess.run(command, input=bytes(OBJECT_BYTES), stdout=subprocess.PIPE, check=False)
    return LONGEST if done.returncode else float(done.stdout)


class Puts:
    """Puts a few objects over and over, one at a time, through each of the store's servers in turn."""

    def __init__(self) -> None:
        self.seconds: list[float] = []
        self.stopped = threading.Event()
        threading.Thread(target=self.repeat, daemon=True).start()

    def repeat(self) -> None:
        bucket = os.environ["KAHN_STORE"].removeprefix("s3://").partition("/")[0]
        for key, server in itertools.cycle(enumerate(os.environ["AWS_ENDPOINT_URL"].split(","))):
            if self.stopped.wait(PERIOD):
                return
            self.seconds.append(put(f"{server}/{bucket}/plain-puts/{key}"))

    def stop(self) -> None:
        self.stopped.set()
