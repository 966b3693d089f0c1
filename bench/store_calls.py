#!/usr/bin/env python3
"""Counts the calls that a night's output and checkpoints cost S3, and times a beam's way to the store.

The job has the full observation's number of processes and its sinks, but for the dumps, with sources in place of its
stages. It starts a MinIO of its own, and needs KAHN_TEST_ETCD, which `.ci/services start` gives.
"""

import argparse
import json
import os
import re
import secrets
import socket
import subprocess
import time
import urllib.request
from collections import Counter
from itertools import pairwise
from pathlib import Path

from cluster import KAHN, Cluster, Json, cluster, percentile

BLOCKS_A_SECOND, BEAM_BLOCK = 9.54, 65536
# Name, count at 400 workers, token size, tokens a second, and stages before the sink.
SINKS = [
    ("weights", 120, 2560, BLOCKS_A_SECOND, 120),
    ("beam", 32, BEAM_BLOCK, BLOCKS_A_SECOND, 0),
    ("visibilities", 256, 720_600 * 8, BLOCKS_A_SECOND / 96, 0),
]
# Core-seconds of a whole erasure-coded store of 20 servers, for each call and for puts of these sizes.
PRICES = {"headobject": 0.016, "listobjectsv2": 0.061}
DELETE_PRICE = 0.048
PUT_PRICES = [(0, 0.049), (65536, 0.054), (10**6, 0.128), (8 * 10**6, 0.268), (10**8, 2.1)]


def network(workers: int, seconds: int) -> Json:
    processes: Json = {}
    channels = []
    for name, count, size, rate, stages in SINKS:
        for number in range(max(1, count * workers // 400)):
            group = {"group": f"{name}{number}"}
            chain = [
                f"{name}_source_{number}",
                *(f"{name}_{number}_{n}" for n in range(stages)),
                f"{name}_{number}",
            ]
            processes |= {stage: {"kind": "slice"} | group for stage in chain[1:-1]}
            source = {"kind": "count", "size": size, "rate": rate, "tokens": round(seconds * rate)}
            processes |= {chain[0]: source | group, chain[-1]: {"kind": "sink"} | group}
            channels += [{"from": writer, "to": reader} for writer, reader in pairwise(chain)]
    return {"name": "night", "processes": processes, "channels": channels}


def start_minio(folder: Path) -> subprocess.Popen[bytes]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address, secret = f"127.0.0.1:{probe.getsockname()[1]}", secrets.token_hex(16)
    (folder / "minio/kahn").mkdir(parents=True)
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://{address}", AWS_ACCESS_KEY_ID="kahn", AWS_SECRET_ACCESS_KEY=secret
    )
    os.environ.update(MINIO_ROOT_USER="kahn", MINIO_ROOT_PASSWORD=secret, MINIO_PROMETHEUS_AUTH_TYPE="public")
    os.environ.update(MINIO_UPDATE="off", MINIO_CALLHOME_ENABLE="off", MINIO_BROWSER="off")
    line = [
        "minio",
        "server",
        "--address",
        address,
        "--certs-dir",
        str(folder / "certs"),
        str(folder / "minio"),
    ]
    return subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def calls() -> Counter[str]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"{os.environ['AWS_ENDPOINT_URL']}/minio/metrics/v3/api/requests").read().decode()
    found = re.findall(r'^minio_api_requests_total\{name="(\w+)".*\} (\S+)', text, re.MULTILINE)
    return Counter({name.lower(): int(float(count)) for name, count in found})


def cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    stat = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


def put_price(size: int) -> float:
    (small, cheap), (large, dear) = next(pair for pair in pairwise(PUT_PRICES) if size <= pair[1][0])
    return cheap + (dear - cheap) * (size - small) / (large - small)


def measure(workers: Cluster, minio: subprocess.Popen[bytes], seconds: int) -> Json:
    before, cpu, lags = calls(), cpu_seconds(minio), []
    workers.submit(network(len(workers.workers), seconds))
    while not (origin := workers.status("night")["origin"]):
        time.sleep(0.1)
    while (status := workers.status("night"))["state"] in ("running", "paused"):
        if 2 < (age := time.time() - origin) < seconds - 1:
            lags.append(age - (status["sinks"]["beam_0"]["saved_bytes"] / BEAM_BLOCK - 1) / BLOCKS_A_SECOND)
        time.sleep(0.23)
    made, cpu = calls() - before, cpu_seconds(minio) - cpu
    objects = [path.parent for path in workers.folder.glob("minio/kahn/**/output/**/xl.meta")]
    sizes = [sum(file.stat().st_size for file in path.rglob("*") if file.is_file()) for path in objects]
    # The other puts are of checkpoints. They are priced as small, and each is deleted once.
    others = made["putobject"] - len(sizes)
    price = sum(map(put_price, sizes)) + others * (put_price(65536) + DELETE_PRICE)
    price += sum(made[name] * each for name, each in PRICES.items())
    rates = {
        "output puts": len(sizes),
        "other puts": others,
        **made,
        "priced cores": price,
        "MinIO's cores": cpu,
    }
    return {name: round(total / seconds, 2) for name, total in rates.items()} | {
        "state": status["state"],
        "recoveries": len(workers.events("night", "recovery")),
        "beam lag, median and worst": [round(percentile(lags, percent), 2) for percent in (50, 100)],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--seconds", type=int, default=30)
    options = parser.parse_args()
    with cluster(0) as workers:
        minio, workers.store = start_minio(workers.folder), "s3://kahn/night"
        try:
            init = [KAHN, "init", "--store", workers.store, "--etcd", os.environ["KAHN_TEST_ETCD"]]
            while subprocess.run(init, check=False, capture_output=True).returncode:
                time.sleep(0.5)
            for _ in range(options.workers):
                workers.start_worker()
            print(json.dumps(measure(workers, minio, options.seconds), indent=1))
        finally:
            minio.kill()
            minio.wait()


if __name__ == "__main__":
    main()
