"""A store, and the jobs and workers that share it."""

import json
import os
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from .binary import Binary, PathLike
from .errors import BadInput
from .job import Job
from .network import Network, Size
from .status import Status

REFUSAL_SECONDS = 0.2


class Cluster:
    """The cluster at `store`: a directory or `s3://bucket/prefix`, by default the one that `kahn` would use.

    `binary` is the program to run: by default `$KAHN`, or else the one that came with this package.
    """

    def __init__(self, store: PathLike | None = None, *, binary: PathLike | None = None) -> None:
        given = os.environ.get("KAHN_STORE", "kahn-store") if store is None else os.fspath(store)
        location = os.path.expanduser(given.strip())
        if not location:
            raise BadInput("the store's location is empty")
        self.store = location if "://" in location else os.path.abspath(location)
        self.binary = Binary(binary)

    def job(self, name: str) -> Job:
        """A handle on a job. Nothing is looked up until it is used."""
        return Job(self.binary, self.store, name)

    def jobs(self) -> list[Status]:
        return [Status.from_json(job) for job in self.binary.json_lines("jobs", store=self.store)]

    def workers(self) -> list[dict[str, Any]]:
        """The live workers, as `kahn workers --json` gives them."""
        return list(json.loads(self.binary.call("workers", store=self.store, json=True))["workers"])

    def check(self, network: Network) -> None:
        """Raises `BadInput` for whatever `submit` would refuse in the network itself."""
        with _file_of(network) as path:
            self.binary.call("check", path)

    def submit(self, network: Network, *, workers: int | None = None, expendable: bool = False) -> Job:
        """Records a job, or resumes it, and returns. It starts once `workers` workers are up.

        An `expendable` job loses its antennas' samples, and fails, before another job loses any.
        """
        with _file_of(network) as path:
            self.binary.call("submit", path, store=self.store, workers=workers, expendable=expendable)
        return self.job(network.name)

    def mend(
        self,
        network: Network,
        *,
        afresh: Iterable[str] | str = (),
        keep_state: Iterable[str] | str = (),
        clear: Iterable[str] | str = (),
    ) -> Job:
        """Has the job of the network's name go on with that network, as `kahn submit --mend` does with these flags."""
        flags = {"afresh": afresh, "keep_state": keep_state, "clear": clear}
        names = {flag: [it] if isinstance(it, str) else list(it) for flag, it in flags.items()}
        with _file_of(network) as path:
            self.binary.call("submit", path, store=self.store, mend=True, **names)
        return self.job(network.name)

    def run(
        self,
        network: Network,
        *,
        workers: int | None = None,
        threads: int | None = None,
        memory: Size | None = None,
        allow_programs: bool | None = None,
    ) -> Job:
        """Runs a job to its end on workers that it starts here. Raises `JobStopped` unless it finishes.

        On a bucket, a job with Python stages, commands or files needs `allow_programs`.
        """
        flags: dict[str, Any] = {"workers": workers, "threads": threads, "memory": memory}
        job = self.job(network.name)
        with _file_of(network) as path, job.explaining_stop():
            self.binary.call("run", path, store=self.store, allow_programs=allow_programs, **flags)
        return job

    @contextmanager
    def local_workers(
        self, count: int, *, threads: int = 1, memory: Size | None = None, allow_programs: bool | None = None
    ) -> Iterator[None]:
        """Keeps workers running on this machine, for the length of a `with` block.

        With `allow_programs`, whoever can submit a job can act as this user. So that is the default only for a
        directory store, which is private to its owner.
        """
        if count < 1:
            raise BadInput("at least one worker is needed")
        with ExitStack() as workers:
            flags: dict[str, Any] = {"store": self.store, "threads": threads, "memory": memory}
            is_private = "://" not in self.store
            flags["allow_programs"] = True if allow_programs is None and is_private else allow_programs
            started = [
                workers.enter_context(self.binary.start("worker", quiet=True, **flags)) for _ in range(count)
            ]
            # A refused flag or store must not look like a job that is slow to start.
            for worker in reversed(started):
                with suppress(TimeoutError):
                    worker.finish(REFUSAL_SECONDS if worker is started[-1] else 0)
            yield


@contextmanager
def _file_of(network: Network) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="kahn-") as directory:
        path = Path(directory, "network.json")
        network.save(path)
        yield path
