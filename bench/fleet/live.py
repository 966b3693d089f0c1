"""The gaps of a live run. As a program, it prints an array file, whose sky is searched with a real array's defaults."""

from __future__ import annotations

import argparse
import math
from collections import defaultdict

from cluster import Json

FRAME_BYTES = 8000


def array_file(antennas: int) -> str:
    """A spiral of simulated antennas, with up to 32 beams."""
    angles = ((3 * math.sqrt(n + 1), 2.39996 * n) for n in range(antennas))
    positions = (
        f"[{radius * math.cos(turn):.2f}, {radius * math.sin(turn):.2f}, 0]" for radius, turn in angles
    )
    rows = ", ".join(f"{{ position = {position} }}" for position in positions)
    beams = ", ".join(f"{{ ra = {60 + n}, dec = -30 }}" for n in range(min(32, math.ceil(antennas / 8))))
    site = "centre_frequency = 150e6\nlatitude = -26.7\nlongitude = 116.67\nstart = 2027-01-05T14:00:00Z\n"
    return f"{site}sources = [{{ ra = 50.67, dec = -37.21, flux = 0.05 }}]\nbeams = [{beams}]\nantennas = [{rows}]\n"


def gaps(events: list[Json]) -> dict[str, list[list[int]]]:
    """Each source's lost ranges of bytes, in order."""
    told: defaultdict[str, list[list[int]]] = defaultdict(list)
    for event in events:
        for source, ranges in event.get("ranges", {}).items():
            told[source] += ranges
    merged: dict[str, list[list[int]]] = {source: [] for source in told}
    for source, ranges in merged.items():
        for start, end in sorted(told[source]):
            if ranges and start <= ranges[-1][1]:
                ranges[-1][1] = max(ranges[-1][1], end)
            else:
                ranges.append([start, end])
    return merged


def unplaced_bytes(status: Json, events: list[Json]) -> int:
    """How much of what the holders count as lost no event has given the place of."""
    known, unplaced = gaps(events), 0
    for name, source in status["live_sources"].items():
        ranges = known.get(name, [])
        unplaced += max(0, source["gap_bytes"] - sum(end - start for start, end in ranges))
    return unplaced


def report_gaps(status: Json, events: list[Json]) -> None:
    known, unplaced = gaps(events), unplaced_bytes(status, events)
    lost = unplaced + sum(end - start for ranges in known.values() for start, end in ranges)
    taken = max(1, sum(source["durable"] or 0 for source in status["live_sources"].values()))
    print(
        f"gaps: {lost / FRAME_BYTES:.0f} of {taken // FRAME_BYTES} frames ({1e6 * lost / taken:.2f} in a million), "
        f"in {len(known)} antennas; events give no place for {unplaced} bytes"
    )
    for source, ranges in list(known.items())[:5]:
        print(f"  {source}: {len(ranges)} gaps, from bytes {ranges[0]} to {ranges[-1]}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("antennas", type=int)
    print(array_file(parser.parse_args().antennas))
