"""Where an observation's `rfi_log` says that there was no data."""

from bisect import bisect_left
from contextlib import suppress
from functools import partial

import numpy as np
from numpy.typing import NDArray

from ..errors import KahnError
from ..job import Job
from ..status import SinkStatus
from .manifest import GAP_CLASS, RFI_EVENT, Manifest

STORM_CLASS, NARROWBAND_CLASS = 1, 3
LONGEST_EVENT_SECONDS = 10
CHUNK_EVENTS = 1 << 16


def _unfreed_rows(log: SinkStatus) -> range:
    return range(-(-log.freed_bytes // RFI_EVENT.itemsize), log.saved_bytes // RFI_EVENT.itemsize)


def _end_of(job: Job, row: int) -> int:
    event = job.read_into("rfi_log", np.empty(1, RFI_EVENT), row * RFI_EVENT.itemsize)
    return int(event["end_block"][0])


def first_unfreed_block(job: Job, log: SinkStatus) -> int | None:
    """One from which on no freed event tells of any block, if such a one is known. Events are in order of their ends."""
    if not log.freed_bytes:
        return 0
    # A tail may have been freed further since.
    with suppress(KahnError):
        if rows := _unfreed_rows(log):
            return _end_of(job, rows.start)
    return None


def were_flagged(job: Job, log: SinkStatus, manifest: Manifest, blocks: range) -> NDArray[np.bool_]:
    """`[integration][input][channel]`: whether all of its `blocks` are known to have been flagged or missing.

    They start with an integration. A storm may spare a channel, so storms alone don't count.
    """
    firsts = np.array(blocks[:: manifest.integration_blocks])
    ends = np.append(firsts[1:], blocks.stop)
    flagged = np.zeros((len(firsts), manifest.inputs, manifest.channels), np.int32)
    gaps, storms = np.zeros((2, len(firsts), manifest.inputs), np.int32)
    rows, end_of = _unfreed_rows(log), partial(_end_of, job)
    last_end = blocks.stop + LONGEST_EVENT_SECONDS / manifest.block_seconds
    # What cannot be read is not known.
    with suppress(KahnError):
        rows = rows[CHUNK_EVENTS * bisect_left(rows[CHUNK_EVENTS::CHUNK_EVENTS], blocks.start, key=end_of) :]
        for chunk in job.stream("rfi_log", RFI_EVENT, rows.start, rows.stop, rows=CHUNK_EVENTS):
            for kind, counts in (NARROWBAND_CLASS, flagged), (GAP_CLASS, gaps), (STORM_CLASS, storms):
                events = chunk[chunk["class"] == kind]
                end = events["end_block"].astype(np.int64)
                start, places = end - events["blocks"], (events["antenna"], events["channel"])
                for number in np.flatnonzero(
                    (firsts < end.max(initial=0)) & (ends > start.min(initial=ends[-1]))
                ):
                    shared = np.minimum(end, ends[number]) - np.maximum(start, firsts[number])
                    np.add.at(counts[number], places[: counts.ndim - 1], shared.clip(0))
            if chunk["end_block"][-1] > last_end:
                break
    flagged += gaps[:, :, None]
    return np.asarray((flagged > 0) & (flagged + storms[:, :, None] >= (ends - firsts)[:, None, None]))
