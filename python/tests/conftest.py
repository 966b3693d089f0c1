"""Clusters, and the observations that several tests read."""

import os
import subprocess
import sys
import time
import uuid
from pathlib import Path
from types import SimpleNamespace

import pytest
from astropy.utils import data, iers

import kahn
from kahn.radio import Observation, observation_network, truth

os.environ.setdefault("KAHN", str(Path(__file__).resolve().parents[2] / "target/release/kahn"))

# The tables that come with astropy cover the dates used here.
iers.conf.auto_download = False
data.conf.allow_internet = False

ARRAY = """
latitude = -26.7
longitude = 116.67
height = 377
start = 2024-01-05T14:00:00Z
sources = [{ ra = 83.63, dec = 5.01, flux = 0.2 }, { ra = 40.67, dec = -47.21, flux = 0.08 }]
beams = [{ ra = 69.32, dec = -17.25 }, { ra = 58.5, dec = -0.5 }]
antennas = [
  { position = [0, 0, 0] }, { position = [7, 1, 0.4] }, { position = [-4, 9, -0.6] },
  { position = [-11, -5, 1.1] }, { position = [3, -13, 0] }, { position = [16, 8, -1.2] },
  { position = [-17, 12, 0.7] }, { position = [12, -17, 1.5] }, { position = [-9, -21, -0.3] },
  { position = [5, 23, 0.9] }, { position = [26, -4, -0.8] }, { position = [-27, -2, 0.2] },
  { position = [-13, 27, 1.9] },
]
"""


def observe(directory, **flags):
    cluster = kahn.Cluster(directory / "store")
    job = cluster.run(observation_network(cluster, **flags), workers=2, threads=1)
    job.export(directory / "raw")
    facts = truth(cluster, **flags)
    return SimpleNamespace(cluster=cluster, observation=Observation(job), truth=facts, raw=directory / "raw")


@pytest.fixture(scope="session")
def night(tmp_path_factory):
    """A turning sky over uneven ground, with a short last station and a short last integration."""
    directory = tmp_path_factory.mktemp("night")
    (directory / "array.toml").write_text(ARRAY)
    return observe(directory, array=directory / "array.toml", seconds=5.6, integration=12, name="night")


@pytest.fixture(scope="session")
def seeded(tmp_path_factory):
    """No site and no pulse, and an integration of over 64 blocks."""
    return observe(tmp_path_factory.mktemp("seeded"), antennas=9, seconds=7.4, integration=70, seed=4)


@pytest.fixture
def bucket():
    """A new store on the etcd and S3 servers that `.ci/services` starts."""
    if "KAHN_TEST_S3" not in os.environ:
        pytest.skip("KAHN_TEST_ETCD and KAHN_TEST_S3 are not set")
    store = f"{os.environ['KAHN_TEST_S3']}/python-{uuid.uuid4()}"
    kahn.Cluster().binary.call("init", store=store, etcd=os.environ["KAHN_TEST_ETCD"])
    return store


@pytest.fixture(params=["directory", "s3"])
def cluster(request, tmp_path):
    """A running cluster with no jobs."""
    cluster = kahn.Cluster(request.getfixturevalue("bucket") if request.param == "s3" else tmp_path / "store")
    with cluster.local_workers(2):
        yield cluster


def wait_until(is_so):
    deadline = time.monotonic() + 60
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.fixture
def empty(tmp_path):
    return kahn.Cluster(tmp_path / "store")


@pytest.fixture
def start_worker(empty):
    workers = []

    def start(*flags, **settings):
        command = [empty.binary.path, "worker", f"--store={empty.store}", "--threads=1", *flags]
        workers.append(subprocess.Popen(command, env=os.environ | {"KAHN_PYTHON": sys.executable} | settings))
        return workers[-1]

    yield start
    for worker in workers:
        worker.kill()
        worker.wait()
