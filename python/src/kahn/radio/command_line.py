"""`kahn-products`: files and pictures from an observation, finished or still running."""

import argparse
import json
import math
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

import numpy as np

from ..archive import Archive
from ..cluster import Cluster
from ..errors import BadInput, KahnError
from ..job import Job
from ..status import Status
from . import freed
from .candidates import alerts
from .dawn import end_night, write_all
from .dumps import write_dumps
from .filterbank import write_filterbanks
from .follow import follow
from .observation import Observation, first_observation
from .uvh5 import write_uvh5


def main() -> int:
    arguments = _parser().parse_args()
    # Being ended must remove partial and temporary files, as Ctrl-C does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return int(arguments.run(arguments))
    except BrokenPipeError:
        # Or Python would complain again as it ends.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 1
    except (KahnError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2 if isinstance(error, BadInput) else 1
    except KeyboardInterrupt:
        return 130


def _job(arguments: argparse.Namespace) -> Job:
    if "/" in arguments.job:
        raise BadInput(f"this needs a job, and `{arguments.job}` is a path")
    return Cluster(arguments.store).job(arguments.job)


def _saved(arguments: argparse.Namespace) -> Observation:
    return Observation(Archive(arguments.job) if "/" in arguments.job else _job(arguments))


def _write(arguments: argparse.Namespace) -> int:
    is_dawn = arguments.write is _everything
    observation = end_night(_job(arguments), arguments.output) if is_dawn else _saved(arguments)
    if arguments.write is not _gains:
        _report_freed(observation)
    arguments.write(observation, arguments)
    _report_gaps(observation)
    return _report_unfinished(observation.status) and is_dawn


def _dumps(arguments: argparse.Namespace) -> int:
    observation = _saved(arguments)
    for _, path in write_dumps(observation, arguments.output):
        print(path, flush=True)
    if observation.status.sinks["dump_0"].freed_bytes:
        print("note: dumps that have been freed are left out; give their archive as the JOB", file=sys.stderr)
    _report_unfinished(observation.status)
    return 0


def _follow(arguments: argparse.Namespace) -> int:
    job = _job(arguments)
    options = {name: getattr(arguments, name) for name in ("free", "telescope", "writers")}
    for span in follow(job, arguments.output, arguments.every, **options):
        print(span, flush=True)
    return _report_unfinished(job.status())


def _alerts(arguments: argparse.Namespace) -> int:
    observation = first_observation(_job(arguments)) if arguments.follow else _saved(arguments)
    for alert in alerts(observation, after=arguments.after or None, follow=arguments.follow):
        print(json.dumps(alert), flush=True)
    if not arguments.follow or (status := observation.job.status()).sinks["candidates"].ended:
        return 0
    return _report_unfinished(status)


def _report_unfinished(status: Status) -> bool:
    if status.state != "finished":
        print(f"the job is {status.state}: this is what it had saved", file=sys.stderr)
    return status.state != "finished"


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="kahn-products", description="Files and pictures from an observation, finished or still running."
    )
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def command(name: str, summary: str, output: str = "", meaning: str = "") -> argparse.ArgumentParser:
        added = commands.add_parser(name, help=summary, description=summary)
        archive = "" if name in ("dawn", "follow") else ", or the path of its archive, with a /"
        added.add_argument("job", metavar="JOB", help=f"the observation's name{archive}")
        if output:
            added.add_argument("output", metavar=output, type=Path, help=meaning)
        added.set_defaults(run=_write)
        added.add_argument("--store", help="as for kahn (default: $KAHN_STORE, or ./kahn-store)")
        return added

    uvh5 = command("uvh5", "write the visibilities as UVH5", "FILE", "such as night.uvh5")
    uvh5.set_defaults(write=_uvh5)
    filterbank = command("filterbank", "write beams as SIGPROC filterbank", "DIR", "gets beam_N.fil")
    filterbank.add_argument("--beam", type=int, action="append", metavar="N", help="only this; repeatable")
    filterbank.add_argument("--stokes", action="store_true", help="I, Q, U and V, and not only I")
    filterbank.set_defaults(write=_filterbank)
    gains = command(
        "gains",
        "write the solved gains as calfits, for UVCal or an array file",
        "FILE",
        "such as scan.calfits",
    )
    gains.set_defaults(write=_gains)
    for timed in (uvh5, filterbank, gains):
        timed.add_argument(
            "--start",
            type=_seconds,
            metavar="S",
            help="from S seconds into the job (default: all that is not freed)",
        )
        timed.add_argument("--stop", type=_seconds, metavar="S", help="until S seconds into the job")
    plot = command("plot", "draw the sky and a pulse's waterfall", "FILE", "a .png, .pdf or .svg")
    plot.add_argument("--integration", type=int, metavar="N", help="default: the last whole one")
    plot.add_argument("--candidate", type=int, metavar="N", help="default: the strongest confirmed pulse")
    plot.set_defaults(write=_plot)
    dumps = command("dumps", "write the search's dumps as dated VDIF", "DIR", "gets a folder for each")
    dumps.set_defaults(run=_dumps)
    dawn = command("dawn", "stop the observation, and write all of its products", "DIR", "gets them")
    dawn.set_defaults(write=_everything)
    following = command("follow", "write the products span by span, while the night runs", "DIR", "gets them")
    following.add_argument(
        "--every", type=_length, required=True, metavar="SECONDS", help="rounded to whole integrations"
    )
    following.add_argument(
        "--free", action="store_true", help="free each span in the store once it is synced"
    )
    following.add_argument(
        "--writers",
        type=int,
        choices=range(1, 65),
        default=1,
        metavar="N",
        help="spans that are written at once (default: 1)",
    )
    following.set_defaults(run=_follow)
    for named in (uvh5, gains, following):
        named.add_argument("--telescope", default="kahn", metavar="NAME", help="its name in the files")
    alerting = command("alerts", "print a line of JSON for each pulse")
    alerting.add_argument("--follow", action="store_true", help="go on until the job stops")
    alerting.add_argument("--after", metavar="ID", help="only those after this one; if it is empty, all")
    alerting.set_defaults(run=_alerts)
    return parser


def _length(text: str) -> float:
    with suppress(ValueError):
        if 0 < float(text) < 1e12:
            return float(text)
    raise argparse.ArgumentTypeError(f"`{text}` is not a number of seconds above 0")


def _seconds(text: str) -> float:
    try:
        if 0 <= float(text) < 1e12:
            return float(text)
    except ValueError:
        pass
    raise argparse.ArgumentTypeError(f"`{text}` is not a number of seconds from the observation's start")


def _overlapping(arguments: argparse.Namespace, row_seconds: float) -> tuple[int | None, int | None]:
    """The rows that overlap the chosen time."""
    if arguments.stop is not None and arguments.stop <= (arguments.start or 0):
        raise BadInput("--stop must be after --start")
    # A time that is meant to be on a boundary must not take in the neighbour by a rounding error.
    start = None if arguments.start is None else math.floor(round(arguments.start / row_seconds, 6))
    return start, None if arguments.stop is None else math.ceil(round(arguments.stop / row_seconds, 6))


def _everything(observation: Observation, arguments: argparse.Namespace) -> None:
    for path in write_all(observation, arguments.output):
        print(path, flush=True)
    _report_calibration(observation, range(observation.integrations))


def _uvh5(observation: Observation, arguments: argparse.Namespace) -> None:
    manifest = observation.manifest
    start, stop = _overlapping(arguments, manifest.integration_seconds)
    start = freed.first_integration(observation.status, manifest) if start is None else start
    count = write_uvh5(observation, arguments.output, start, stop, telescope=arguments.telescope)
    print(f"{arguments.output}: integrations {start} to {start + count - 1}, {manifest.baselines} baselines")
    _report_calibration(observation, range(start, start + count))


def _gains(observation: Observation, arguments: argparse.Namespace) -> None:
    # Astropy takes longer to import than a small export takes to run.
    from .calfits import saved_gains, write_calfits

    start, stop = _overlapping(arguments, observation.manifest.integration_seconds)
    integrations, solved = write_calfits(
        observation, arguments.output, start, stop, telescope=arguments.telescope
    )
    print(
        f"{arguments.output}: integrations {integrations[0]} to {integrations[-1]}; {solved:.1%} of the last one's gains are solved"
    )
    if (short := integrations.stop) in saved_gains(observation)[start:stop]:
        seconds = short * observation.manifest.integration_seconds
        print(
            f"note: integration {short} is left out, as it is short and calfits has evenly spaced times; "
            f"`--start {seconds:.9f}` writes it alone",
            file=sys.stderr,
        )


def _filterbank(observation: Observation, arguments: argparse.Namespace) -> None:
    manifest = observation.manifest
    start, stop = _overlapping(arguments, manifest.value_seconds)
    written = write_filterbanks(
        observation, arguments.output, start, stop, beams=arguments.beam, stokes=arguments.stokes
    )
    for path, count in written.items():
        print(f"{path}: {count} samples, {count * manifest.value_seconds:.2f} s")
    values = manifest.integration_values
    integrations = range(observation.integrations)[(start or 0) // values : stop and -(-stop // values)]
    _report_calibration(observation, integrations)


def _report_freed(observation: Observation) -> None:
    manifest = observation.manifest
    if first := freed.first_integration(observation.status, manifest):
        seconds = first * manifest.integration_seconds
        print(
            f"note: output from before {seconds:.9f} s has been freed, and gives no products", file=sys.stderr
        )


def _report_gaps(observation: Observation) -> None:
    if observation.status.sinks["rfi_log"].freed_bytes:
        print("note: missing samples are not counted, since `rfi_log` has been freed", file=sys.stderr)
        return
    gaps = observation.gap_blocks()
    if gaps.any():
        print(
            f"warning: {np.count_nonzero(gaps)} of {len(gaps)} inputs had missing, damaged or saturated samples, in "
            f"{gaps.sum()} blocks in all; {observation.manifest.input_name(int(gaps.argmax()))} has the most, with {gaps.max()}",
            file=sys.stderr,
        )


def _report_calibration(observation: Observation, integrations: range) -> None:
    manifest = observation.manifest
    if not manifest.calibrates:
        print("note: there is no sky model, so nothing is calibrated", file=sys.stderr)
        return
    if integrations.start < manifest.first_calibrated:
        seconds = manifest.first_calibrated * manifest.integration_seconds
        print(f"note: the observation's first {seconds:.1f} s are uncalibrated", file=sys.stderr)
    later = integrations[max(manifest.first_calibrated - integrations.start, 0) :]
    if unknown := later[: max(observation.first_unfreed_integration() - later.start, 0)]:
        print(
            f"note: whether integrations {unknown[0]} to {unknown[-1]} were calibrated is not known, since their "
            "weights or gains have been freed",
            file=sys.stderr,
        )
        later = later[len(unknown) :]
    unsolved = np.zeros(manifest.inputs)
    step = max(1, 16_384 // manifest.inputs)
    for first in later[::step]:
        is_wrong = np.delete(
            ~observation.calibrated(first, min(first + step, later.stop)), manifest.masked, axis=2
        )
        unsolved += is_wrong.mean(axis=2).sum(axis=0) / len(later)
    if unsolved.max() >= 0.001:
        when = " after the first two integrations" if manifest.first_calibrated else ""
        print(
            f"warning: {unsolved.mean():.1%} of the antennas' channels have no weight{when}, "
            "as their data was flagged or missing, or their gains were unsolved or did not hold; "
            f"{manifest.input_name(int(unsolved.argmax()))} has the most, with {unsolved.max():.1%}",
            file=sys.stderr,
        )


def _plot(observation: Observation, arguments: argparse.Namespace) -> None:
    # Matplotlib takes longer to import than a small export takes to run.
    from . import plots

    figure = plots.draw(observation, integration=arguments.integration, candidate=arguments.candidate)
    plots.save(figure, arguments.output)
    print(arguments.output)
