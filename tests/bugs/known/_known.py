"""Sites whose workers log what they do, with stores on etcd and MinIO."""

import asyncio
import datetime
import hashlib
import hmac
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.link import Link as Proxy
from _harness.minio import Minio
from _harness.ports import free_port
from _harness.processes import KEY, SECRET
from _harness.site import KAHN, address
from _harness.stores import Stores
from _harness.verdicts import verdict
from _harness.waits import until


class Site(Stores):
    def __init__(self):
        super().__init__()
        self.env["KAHN_LOG"] = "info"


events = Site.events


def bucket(site):
    """A store on MinIO and etcd. Returns it, and MinIO."""
    etcd, minio = Etcd(site).start(), Minio(site).start()
    until(
        lambda: site.kahn("s3://kahn/store", "init", "--etcd", etcd.url, check=False).returncode == 0,
        60,
        "init",
        0.5,
    )
    return "s3://kahn/store", minio


def members(site, store):
    return site.members("--store", store)


def total(status):
    return sum(sink["saved_bytes"] for sink in status["sinks"].values())


def load():
    return f"load {os.getloadavg()[0]:.1f} on {os.cpu_count()} cores"
