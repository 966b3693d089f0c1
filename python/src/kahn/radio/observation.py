"""An observation's sinks, as arrays."""

import json
import tempfile
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..archive import Archive
from ..binary import PathLike
from ..cluster import Cluster
from ..errors import BadInput, KahnError
from ..job import Job
from ..network import Network
from ..status import Status
from . import hindsight, marks
from .changes import Process, Tap, changes_json
from .manifest import CANDIDATE, GAIN_QUALITY, GAP_CLASS, RFI_EVENT, SOLUTION_DELAY, Manifest

VISIBILITY = np.dtype("<c8")

WEIGHT_BYTES = 32 << 20
"""The weights of several integrations are read together up to this size."""


def observation_network(
    cluster: Cluster,
    *,
    replace: Mapping[str, Process] | None = None,
    taps: Iterable[Tap] = (),
    **flags: object,
) -> Network:
    """The network of `kahn observe` with these flags, such as `antennas=48` or `array="site.toml"`.

    `replace` maps the names of stages, or of single processes, to what takes their place.
    """
    changes = changes_json(replace or {}, taps)
    # A stage's code may be too long for a command line.
    with tempfile.NamedTemporaryFile("w") as file:
        print(changes, file=file, flush=True)
        printed = cluster.binary.call("observe", print=True, own_stages=changes and f"@{file.name}", **flags)
    return Network.from_document(json.loads(printed))


def truth(cluster: Cluster, **flags: object) -> dict[str, Any]:
    """What the generators put in the sky of that network."""
    return dict(json.loads(cluster.binary.call("observe", truth=True, **flags)))


def _pointing(
    settings: Mapping[str, Any], beam: int, usual: NDArray[np.float64]
) -> NDArray[np.float64] | None:
    """Where a change puts a beam, if it says. A whole table sends the beams that it lacks back to `usual`."""
    direction = None
    for key, value in settings.items():
        if key == "pointings":
            direction = next((at for number, at in value.items() if int(number) == beam), usual)
        elif key.startswith("pointings.") and int(key.partition(".")[2]) == beam:
            direction = value
    return None if direction is None else np.array(direction, float)


class Observation:
    """What an observation had saved when this was made. `later` sees more of a running one.

    `start` and `stop` count along the first axis of the result, as in a slice.
    """

    def __init__(self, job: Job | Archive) -> None:
        self.job, self.status = job, job.status()
        sinks = self.status.sinks
        if "manifest" not in sinks:
            raise BadInput(f"job `{job.name}` is not an observation: it has no sink `manifest`")
        if not sinks["manifest"].saved_bytes:
            raise KahnError(f"job `{job.name}` is {self.status.state}, and has not saved its manifest yet")
        self.manifest_text = self._read("manifest", np.uint8).tobytes()
        self.manifest = manifest = Manifest.from_json(json.loads(self.manifest_text))
        self._gains_row = np.dtype(("<c8", (manifest.inputs, manifest.channels)))
        self.beam_row = np.dtype(("<f4", manifest.channels))
        """The type of one value of a beam, for `Job.stream`."""

        antennas, size = range(manifest.inputs), manifest.station_antennas
        self._stations = [antennas[first : first + size] for first in antennas[::size]]
        # In earlier versions, all that was summed had weight.
        self._summed = "summed" if "summed_0" in sinks else "weights"
        lengths = {
            sink: sinks[sink].saved_bytes // (len(members) * manifest.channels)
            for station, members in enumerate(self._stations)
            for sink in (f"weights_{station}", f"{self._summed}_{station}")
        }
        self.blocks = min(lengths.values())
        """The blocks for which every antenna's weights are saved."""

        # Until the shortest input has ended, an integration whose weights lag is not a short one.
        has_ended = any(sinks[sink].ended and length == self.blocks for sink, length in lengths.items())
        if has_ended and "beam_0" in sinks and sinks["beam_0"].ended:
            # Earlier versions saved the other inputs' weights on to the end of that integration. A beam ends with it.
            observed = len(self.beam_values(0)) * manifest.beam_spectra // manifest.block_spectra
            if self.blocks - manifest.integration_blocks < observed < self.blocks:
                self.blocks = observed
        whole, rest = divmod(self.blocks, manifest.integration_blocks)
        visibilities = min(sinks[f"visibilities_{c}"].saved_bytes for c in range(manifest.channels))
        self._needs_hindsight = "gain_quality" in sinks and "gain_bounds" not in sinks
        sizes = {"gains": VISIBILITY.itemsize, "gain_quality": GAIN_QUALITY.itemsize, "gain_bounds": 4}
        cells = manifest.inputs * manifest.channels
        self.integrations = min(
            whole + (has_ended and rest > 0),
            visibilities // (manifest.input_pairs * VISIBILITY.itemsize),
            *(sinks[sink].saved_bytes // (sizes[sink] * cells) for sink in sizes.keys() & sinks.keys()),
        )
        """The integrations whose visibilities, weights and solutions are all saved."""

    def later(self) -> "Observation":
        """What the same job has saved by now."""
        later = Observation(self.job)
        self.check_job(later.status)
        return later

    def blocks_of(self, integration: int) -> range:
        """The blocks that an integration sums. The last may have fewer than the others."""
        first = range(self.integrations)[integration] * self.manifest.integration_blocks
        return range(first, min(first + self.manifest.integration_blocks, self.blocks))

    def middle_of(self, integration: int) -> float:
        """Seconds from the first sample to the middle of an integration."""
        blocks = self.blocks_of(integration)
        return (blocks.start + blocks.stop) / 2 * self.manifest.block_seconds - self.manifest.filter_delay

    def visibilities(self, integration: int, channels: Sequence[int] | None = None) -> NDArray[np.complex64]:
        """`[channel][pair of inputs]` of one integration: sums, not divided by weights."""
        number = range(self.integrations)[integration]
        channels = range(self.manifest.channels) if channels is None else channels
        result = np.empty((len(channels), self.manifest.input_pairs), VISIBILITY)
        with self.visibility_files(range(number, number + 1), channels) as paths:
            for path, row in zip(paths, result, strict=True):
                with path.open("rb") as file:
                    file.readinto(row.data)
        return result

    @contextmanager
    def visibility_files(
        self, integrations: range, channels: Sequence[int], scratch: PathLike | None = None
    ) -> Iterator[list[Path]]:
        """A temporary file of `[integration][pair of inputs]` for each channel, under `scratch` or `$TMPDIR`."""
        sinks = [f"visibilities_{channel}" for channel in channels]
        row_bytes = self.manifest.input_pairs * VISIBILITY.itemsize
        with self._files(sinks, integrations, row_bytes, scratch) as paths:
            yield paths

    def weights(self, start: int = 0, stop: int | None = None) -> NDArray[np.uint8]:
        """`[block][input][channel]`: 1, or 0 where the data was flagged or is not calibrated."""
        return self._by_station("weights", start, stop)

    def summed(self, start: int = 0, stop: int | None = None) -> NDArray[np.uint8]:
        """`[block][input][channel]`: 1 where the data is in the visibilities' sums, calibrated or not."""
        return self._by_station(self._summed, start, stop)

    def _by_station(self, stage: str, start: int, stop: int | None) -> NDArray[np.uint8]:
        blocks, channels = range(self.blocks)[start:stop], self.manifest.channels
        result = np.empty((len(blocks), self.manifest.inputs, channels), np.uint8)
        # The last station may be smaller, and then its blocks are at other offsets.
        for size in set(map(len, self._stations)):
            stations = {
                f"{stage}_{n}": members for n, members in enumerate(self._stations) if len(members) == size
            }
            with self._files(list(stations), blocks, size * channels) as paths:
                for path, members in zip(paths, stations.values(), strict=True):
                    part = np.fromfile(path, np.uint8).reshape(len(blocks), size, channels)
                    result[:, members.start : members.stop] = part
        return result

    def solved_gains(self, start: int = 0, stop: int | None = None) -> NDArray[np.complex64]:
        """`[integration][input][channel]`: the gains that were solved from each integration."""
        gains, given = self._read("gains", self._gains_row, start, stop), self.manifest.given_gains
        return gains if given is None else gains * given

    def applied_gains(self, start: int = 0, stop: int | None = None) -> NDArray[np.complex64]:
        """`[integration][input][channel]`: the gains that each integration's samples were divided by."""
        integrations = range(self.integrations)[start:stop]
        first, last = (max(end - SOLUTION_DELAY, 0) for end in (integrations.start, integrations.stop))
        solved = self.solved_gains(first, last)
        unsolved = np.ones((len(integrations) - len(solved), *solved.shape[1:]), np.complex64)
        if self.manifest.given_gains is not None:
            unsolved[:] = self.manifest.given_gains
        return np.concatenate([unsolved, solved])

    def gain_qualities(self, start: int = 0, stop: int | None = None) -> NDArray[np.void]:
        """`[integration][input][channel]`: the `error`, `weight` and `beam_weight` of each of `solved_gains`."""
        return self._read("gain_quality", (GAIN_QUALITY, self._gains_row.shape), start, stop)

    def gain_bounds(self, start: int = 0, stop: int | None = None) -> NDArray[np.float32]:
        """`[integration][input][channel]`: the error of the applied gain, as that integration measured it.

        It is a fraction of the gain, and infinite where nothing measured it, as in all of an earlier release's night.
        """
        integrations, shape = range(self.integrations)[start:stop], self._gains_row.shape
        if "gain_bounds" not in self.status.sinks:
            return np.full((len(integrations), *shape), np.inf, np.float32)
        return self._read("gain_bounds", ("<f4", shape), integrations.start, integrations.stop)

    def calibrated(self, start: int = 0, stop: int | None = None) -> NDArray[np.bool_]:
        """`[integration][input][channel]`: whether it has weight in any block. With no gains at all, nothing is."""
        integrations, length = range(self.integrations)[start:stop], self.manifest.integration_blocks
        result = np.zeros((len(integrations), *self._gains_row.shape), bool)
        later = integrations[max(self.manifest.first_calibrated - integrations.start, 0) :]
        if later and self.manifest.calibrates:
            own, step = result[-len(later) :], max(1, WEIGHT_BYTES // (length * result[0].size))
            for first in range(0, len(later), step):
                part = later[first : first + step]
                weights = self.weights(part.start * length, part.stop * length)
                for number in range(len(part)):
                    own[first + number] = weights[number * length :][:length].any(axis=0)
            if self._needs_hindsight:
                reach = hindsight.reach(self.manifest)
                rows = later.start - SOLUTION_DELAY, min(later.stop + reach, self.integrations)
                own &= hindsight.held(
                    self.manifest, self.solved_gains(*rows), self.gain_qualities(*rows), len(later)
                )
        return result

    def first_unfreed_integration(self) -> int:
        """The first from which `calibrated` needs no output that has been freed."""
        sinks, manifest, first = self.status.sinks, self.manifest, 0
        for station, members in enumerate(self._stations):
            size = len(members) * manifest.channels * manifest.integration_blocks
            first = max(first, -(-sinks[f"weights_{station}"].freed_bytes // size))
        for sink in ("gains", "gain_quality") if self._needs_hindsight else ():
            if freed := sinks[sink].freed_bytes:
                first = max(first, -(-freed // self._gains_row.itemsize) + SOLUTION_DELAY)
        return first

    def beam_sinks(self, beam: int, *, stokes: bool = False) -> list[str]:
        """The sink of a beam's power, and with `stokes` those of its Q, U and V too."""
        if stokes and self.manifest.polarisations == 1:
            raise BadInput(f"job `{self.job.name}` has one polarisation, and Stokes parameters take two")
        return [f"beam_{beam}", *(f"stokes_{parameter}_{beam}" for parameter in "quv" if stokes)]

    def beam_values(self, beam: int, *, stokes: bool = False) -> range:
        """The numbers of the values that a beam has saved."""
        return min(
            (self._rows(sink, self.beam_row) for sink in self.beam_sinks(beam, stokes=stokes)), key=len
        )

    def pointings(self, beam: int) -> list[tuple[range, NDArray[np.float64]]]:
        """The stretches of a beam's values, each with its direction as it was at the start of the night."""
        values, directions = self.beam_values(beam), self.moves(beam)
        ends = [*list(directions)[1:], len(values)]
        return [(values[first:end], at) for (first, at), end in zip(directions.items(), ends, strict=True)]

    def moves(self, beam: int) -> dict[int, NDArray[np.float64]]:
        """The directions of `pointings`, each by the number of its first value, whether or not that is saved.

        Where a beam's channels have been pointed apart, its direction is that of the most.
        """
        manifest = self.manifest
        directions, by_channel = {0: manifest.beams[beam]}, [tuple(manifest.beams[beam])] * manifest.channels
        changes = [it for it in self.status.json.get("changes", ()) if isinstance(it.get("at"), int)]
        for change in sorted(changes, key=lambda change: change["at"]):
            stage, _, own = change["processes"].rpartition("_")
            if (
                stage != "beamformer"
                or (to := _pointing(change["values"], beam, manifest.beams[beam])) is None
            ):
                continue
            for channel in range(manifest.channels) if own == "*" else [int(own)]:
                by_channel[channel] = tuple(to)
            direction = np.array(Counter(by_channel).most_common(1)[0][0])
            first = change["at"] * manifest.block_spectra // manifest.beam_spectra
            if first in directions or not np.array_equal(direction, [*directions.values()][-1]):
                directions[first] = direction
        return directions

    def pointing_at(self, beam: int, value: float) -> NDArray[np.float64]:
        """The one of `moves` that holds at a value."""
        return [at for first, at in self.moves(beam).items() if first <= max(value, 0)][-1]

    def beam(self, beam: int, start: int = 0, stop: int | None = None) -> NDArray[np.float32]:
        """`[value][channel]`: a beam's power."""
        return self._read(f"beam_{beam}", self.beam_row, start, stop)

    def stokes(self, beam: int, start: int = 0, stop: int | None = None) -> NDArray[np.float32]:
        """`[value][I, Q, U, V][channel]` of a beam."""
        values, sinks = self.beam_values(beam, stokes=True)[start:stop], self.beam_sinks(beam, stokes=True)
        return np.stack(
            [self._read(sink, self.beam_row, values.start, values.stop) for sink in sinks], axis=1
        )

    def candidates(self) -> NDArray[np.void]:
        return self._read("candidates", CANDIDATE)

    def were_calibrated(self, candidates: NDArray[np.void]) -> NDArray[np.bool_]:
        """For each candidate, whether its beam is known to have been calibrated. If not, its `beam` tells no direction."""
        known = marks.marks_of(self)
        return np.array([bool(marks.was_calibrated(self.manifest, it, known)) for it in candidates], bool)

    def rfi_events(self, start: int = 0, stop: int | None = None) -> NDArray[np.void]:
        return self._read("rfi_log", RFI_EVENT, start, stop)

    def gap_blocks(self) -> NDArray[np.int64]:
        """For each input, how many blocks had missing or saturated samples."""
        counts = np.zeros(self.manifest.inputs, np.int64)
        saved = len(self._rows("rfi_log", RFI_EVENT))
        for events in self.job.stream("rfi_log", RFI_EVENT, 0, saved, rows=1 << 18):
            gaps = events[events["class"] == GAP_CLASS]
            np.add.at(counts, gaps["antenna"], gaps["blocks"])
        self.check_job()
        return counts

    def dumped_blocks(self) -> NDArray[np.intp]:
        """The number of each block in a `dump`."""
        return np.flatnonzero(self._read("verdicts", np.uint8))

    def dump(self, antenna: int, start: int = 0, stop: int | None = None) -> NDArray[np.int8]:
        """`[dumped block][sample][real, imaginary]`: an input's raw samples around the pulses.

        Where antennas send spectra, it is `[dumped block][channel][spectrum][real, imaginary]`, as they were sent.
        """
        channels, spectra = self.manifest.channels, self.manifest.block_spectra
        shape = (channels, spectra, 2) if self.manifest.spectra else (channels * spectra, 2)
        return self._read(f"dump_{antenna}", ("i1", shape), start, stop)

    def _rows(self, sink: str, row: np.dtype[Any]) -> range:
        if sink not in self.status.sinks:
            raise BadInput(f"job `{self.job.name}` has no {sink.replace('_', ' ')}")
        return range(self.status.sinks[sink].saved_bytes // row.itemsize)

    def _read(self, sink: str, dtype: Any, start: int = 0, stop: int | None = None) -> NDArray[Any]:
        row = np.dtype(dtype)
        rows = self._rows(sink, row)[start:stop]
        result = self.job.read_into(sink, np.empty(len(rows), row), rows.start * row.itemsize)
        self.check_job()
        return result

    def check_job(self, now: Status | None = None) -> None:
        """Raises `BadInput` if another job has taken the name. Call it after reading through `job`."""
        if (now or self.job.status()).json["origin"] != self.status.json["origin"]:
            raise BadInput(f"job `{self.job.name}` was removed and run again; make a new `Observation`")

    @contextmanager
    def _files(
        self, sinks: list[str], rows: range, row_bytes: int, scratch: PathLike | None = None
    ) -> Iterator[list[Path]]:
        """A temporary file of these rows for each sink, all in one folder under `scratch` or `$TMPDIR`."""
        # One `export` passes over the log and the stored objects once, where each `cat` would again.
        with tempfile.TemporaryDirectory(prefix="kahn-", dir=scratch) as directory:
            if sinks:
                self.job.export(
                    directory, sinks, offset=rows.start * row_bytes, length=len(rows) * row_bytes, sync=False
                )
            paths = [Path(directory, f"{sink}.bin") for sink in sinks]
            if any(path.stat().st_size != len(rows) * row_bytes for path in paths):
                raise KahnError(f"job `{self.job.name}` has less than it had: was it removed and run again?")
            self.check_job()
            yield paths


def first_observation(job: Job) -> Observation:
    """Waits until a job has saved its manifest, or has stopped."""
    while True:
        status = job.status()
        manifest = status.sinks.get("manifest")
        if not manifest or manifest.saved_bytes or status.stopped_at is not None:
            return Observation(job)
        time.sleep(0.5)
