"""Asks MinIO itself, with curl, whether it serves a job's objects and takes writes.

A server that falls silent can leave locks on objects, which then nobody can read until the locks expire.
"""

import os
import re
import subprocess
import uuid
from urllib.parse import quote

TIMED_OUT = "28"


def curl(*arguments: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
    user = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    line = ["curl", "--silent", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", user, "--max-time", "4"]
    line += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *arguments]
    return subprocess.run(line, input=stdin, capture_output=True, text=True, check=False)


def endpoints() -> list[str]:
    return os.environ["AWS_ENDPOINT_URL"].split(",")


def hanging(urls: list[str]) -> set[str]:
    flags = [
        "--head",
        "--parallel",
        "--parallel-immediate",
        "--parallel-max",
        "8",
        "--write-out",
        "\n> %{exitcode} %{url}\n",
    ]
    answers = curl(*flags, "--config", "-", stdin="".join(f'url = "{url}"\n' for url in urls))
    return set(re.findall(f"^> {TIMED_OUT} (.*)$", answers.stdout, re.MULTILINE))


def withheld(store: str, job: str) -> list[str]:
    """The job's objects for which a server gives no answer, twice, while it does answer for others."""
    bucket, prefix = store.removeprefix("s3://").split("/", 1)
    for endpoint in endpoints():
        folder = quote(f"{prefix}/objects/jobs/{job}-", safe="")
        listing = curl("--fail", f"{endpoint}/{bucket}?list-type=2&prefix={folder}")
        if urls := [f"{endpoint}/{bucket}/{key}" for key in re.findall("<Key>(.*?)</Key>", listing.stdout)]:
            control = f"{endpoint}/{bucket}/{prefix}/kahn-store.json"
            stuck = hanging([*hanging(urls), control])
            return [] if control in stuck else sorted(stuck)
    return []


def put_status(endpoint: str, store: str) -> int:
    """The HTTP status, or 0 for none, of a put under a new name beside the store."""
    url = f"{endpoint}/{store.removeprefix('s3://')}-probes/{uuid.uuid4()}"
    answer = curl("--request", "PUT", "--data", "probe", "--write-out", "\n%{http_code}", url)
    return int(answer.stdout.splitlines()[-1])
