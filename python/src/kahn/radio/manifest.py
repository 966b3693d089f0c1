"""The layout of an observation's sinks: what its manifest says, and what the manifest's version implies."""

import base64
from collections.abc import Mapping
from dataclasses import dataclass, fields
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from ..errors import BadInput

VERSION = 2

SOLUTION_DELAY = 2
"""The gains solved from integration `n` are applied to integration `n + SOLUTION_DELAY`."""

SAMPLE_BYTES = 2

GOOD_ERROR = np.float32(0.1)
"""A gain with a greater error does not calibrate."""

FEED_ANGLES = {"x": 90.0, "y": 0.0}
"""In degrees from north through east. All products take X to point east."""

DISPERSION = 4.148808e15
"""A pulse reaches `f` hertz this times its dispersion measure over `f^2` seconds late."""

FILTER_DELAY_SPECTRA = 1.5
"""The filter bank's four taps end with a spectrum's own samples, so their middle is this much earlier."""

CANDIDATE = np.dtype(
    [("time", "<f8"), ("measure", "<f4"), ("snr", "<f4"), ("peak_block", "<u4"), ("first_block", "<u4")]
    + [(name, "<u2") for name in ("verdict_blocks", "beam", "width", "confirmed")]
)
INTERFERENCE, PULSE, DOUBTFUL = range(3)
"""What a candidate's `confirmed` says."""

GAIN_QUALITY = np.dtype([("error", "<f4"), ("weight", "<u2"), ("beam_weight", "<u2")])
RFI_EVENT = np.dtype(
    [("channel", "<u2"), ("antenna", "<u2"), ("end_block", "<u4")]
    + [("blocks", "<u2"), ("class", "<u2"), ("flagged", "<u4")]
)
GAP_CLASS = 2
FACTOR = np.dtype([("factor", "<c8"), ("saturated", "<u4")])
SOLUTION = np.dtype([("gain", "<c8"), ("quality", GAIN_QUALITY), ("was_wrong", "u1"), ("check", "u1", 3)])
BOXCAR = np.dtype(
    [("start", "<i8"), ("snr", "<f8")]
    + [(name, "<i4") for name in ("width", "sweep", "first_channel", "end_channel")]
)


@dataclass(frozen=True)
class Site:
    """Degrees north and east, metres above the ellipsoid, and the first sample's time in Unix seconds."""

    latitude: float
    longitude: float
    height: float
    start: float
    ut1_offset: float | None = None
    """UT1 less UTC, in seconds. A manifest without it has mean directions, with no nutation or aberration."""
    ut1_error: float | None = None
    """By how many seconds that may be wrong, if the array file did not give it."""


NOMINAL_SITE = Site(latitude=0.0, longitude=0.0, height=0.0, start=946_728_000.0)
"""File formats need a place and a time, and a seeded array has neither. This is noon on 1 January 2000."""


@dataclass(frozen=True, eq=False)
class Manifest:
    """Frequencies are in hertz. Positions, in metres, and unit directions are east, north and up."""

    sample_rate: float
    centre_frequency: float
    sideband: str
    """Which way the spectrum of a dump runs: `upper` or `lower`. Channels always rise."""
    channels: int
    polarisations: int
    """Inputs for each antenna. With two, input `2 a` is antenna `a`'s X and `2 a + 1` its Y."""
    block_spectra: int
    beam_spectra: int
    integration_blocks: int
    station_antennas: int
    block_flux: float
    wideband: bool
    site: Site
    is_seeded: bool
    """If so the site is `NOMINAL_SITE`, and the sky does not turn."""
    masked: tuple[int, ...]
    """The channels that never have weight."""
    first_searched: int
    """The lowest channel in which pulses are sought."""
    names: tuple[str, ...]
    numbers: tuple[int, ...]
    delays: tuple[float, ...]
    """Each input's cable delay in seconds, or none."""
    phase_centre: NDArray[np.float64] | None
    """Where fringes are stopped, if anywhere."""
    positions: NDArray[np.float64]
    beams: NDArray[np.float64]
    sources: NDArray[np.float64]
    fluxes: NDArray[np.float64]
    given_gains: NDArray[np.complex64] | None
    """`[input][channel]`: those of the array file, with 1 where it had none. The sink `gains` has what they left."""
    holds_gains: bool = False
    """Whether those are applied all night."""
    spectra: Mapping[str, Any] | None = None
    """What the antennas sent, unless that was samples: its `format`, `bits`, `first_channel` and more."""

    @classmethod
    def from_json(cls, json: Mapping[str, Any]) -> Self:
        if json.get("version") not in range(1, VERSION + 1):
            raise BadInput(
                f"the manifest has version {json.get('version')}; this package reads up to {VERSION}"
            )
        site, antennas = json.get("site"), range(len(json["positions"]))
        given, aliased = None, () if "spectra" in json else (0,)
        if "given" in json:
            given = np.frombuffer(base64.b64decode(json["given"]["gains"]), "<c8").reshape(
                -1, json["channels"]
            )
        converted: dict[str, Any] = {
            "given_gains": None if given is None else np.where(given == 0, 1, given),
            "holds_gains": json.get("given", {}).get("hold", False),
            "sideband": "upper",
            "polarisations": 1,
            "spectra": None,
            **json,
            "names": tuple(json.get("names", [f"antenna_{number}" for number in antennas])),
            "numbers": tuple(json.get("numbers", antennas)),
            "delays": tuple(json.get("delays", ())),
            "phase_centre": np.array(json["phase_centre"], float) if "phase_centre" in json else None,
            "site": Site(*(site.get(field.name) for field in fields(Site))) if site else NOMINAL_SITE,
            "first_searched": (json.get("search") or {}).get("first_channel", 0),
            "is_seeded": site is None,
            "masked": (*aliased, *json["flagging"]["masked"]) if "flagging" in json else (),
            "positions": np.array(json["positions"], float),
            "beams": np.array(json["beams"], float),
            "sources": np.array([source["direction"] for source in json["sources"]], float).reshape(-1, 3),
            "fluxes": np.array([source["flux"] for source in json["sources"]], float),
        }
        return cls(**{field.name: converted[field.name] for field in fields(cls)})

    @property
    def antennas(self) -> int:
        return len(self.positions)

    @property
    def calibrates(self) -> bool:
        return len(self.sources) > 0 or self.given_gains is not None

    @property
    def first_calibrated(self) -> int:
        """The first integration to which gains are applied."""
        return SOLUTION_DELAY if self.given_gains is None else 0

    @property
    def inputs(self) -> int:
        return self.antennas * self.polarisations

    @property
    def ascii_names(self) -> list[bytes]:
        """The antennas' names in files, by which pyuvdata matches them. FITS has only ASCII."""
        return [name.encode("ascii", "backslashreplace") for name in self.names]

    def input_name(self, number: int) -> str:
        return self.names[number // self.polarisations] + [" X", " Y"][number % 2] * (self.polarisations - 1)

    @property
    def input_pairs(self) -> int:
        """How many sums an integration has in each channel. With one polarisation, they are the baselines."""
        return self.inputs * (self.inputs + 1) // 2

    def products(self, antennas: range) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """`[baseline][product]` for the baselines whose `i` is in `antennas`: the inputs of `i` and of `j`.

        The products are XX, YY, XY and YX, where the first letter is `j`'s.
        """
        i = np.repeat(antennas, np.add(antennas, 1))[:, None]
        j = np.concatenate([np.arange(antenna + 1) for antenna in antennas])[:, None]
        count = self.polarisations
        return count * i + [0, 1, 1, 0][: count**2], count * j + [0, 1, 0, 1][: count**2]

    @property
    def baselines(self) -> int:
        return self.antennas * (self.antennas + 1) // 2

    def baseline_antennas(self) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """Each baseline's `i` and `j`, with `j <= i`: its visibility is the sum of `q_i conj(q_j)`."""
        return np.tril_indices(self.antennas)

    @property
    def channel_width(self) -> float:
        return self.sample_rate / self.channels

    @property
    def stream_rate(self) -> float:
        """The pairs of bytes in a second of an input's stream."""
        return float(self.spectra["rate"]) if self.spectra else self.sample_rate

    @property
    def frequencies(self) -> NDArray[np.float64]:
        """The middle of each channel, rising."""
        offsets = np.arange(self.channels, dtype=np.float64) - self.channels // 2
        return self.centre_frequency + offsets * self.channel_width

    @property
    def phase_frequencies(self) -> NDArray[np.float64]:
        """The frequency whose geometric phases each channel has."""
        return self.frequencies if self.wideband else np.full(self.channels, self.centre_frequency)

    @property
    def block_seconds(self) -> float:
        return self.block_spectra / self.channel_width

    @property
    def value_seconds(self) -> float:
        """The time that one value of a beam covers."""
        return self.beam_spectra / self.channel_width

    @property
    def integration_seconds(self) -> float:
        return self.integration_blocks * self.block_seconds

    @property
    def integration_values(self) -> int:
        """How many values a beam has in an integration."""
        return self.integration_blocks * self.block_spectra // self.beam_spectra

    def sweep_seconds(self, measure: float) -> float:
        """How long a pulse takes from the top channel to the lowest that is searched."""
        lowest, highest = self.frequencies[[self.first_searched, -1]].tolist()
        return float(DISPERSION * measure * (lowest**-2 - highest**-2)) if measure else 0.0

    def calibrates_beams(self, is_calibrated: NDArray[np.bool_]) -> bool:
        """From `[input][channel]`: whether most channels' beams point where they are meant to."""
        # In a channel that has any good gain, the antennas with none are left out of the beams.
        channels = is_calibrated.sum(axis=0) >= 3 * self.polarisations
        return bool(np.delete(channels, self.masked).mean() >= 0.5)

    @property
    def filter_delay(self) -> float:
        """By how many seconds the cables and the channelizer delay the sky. An F-engine's delay is not known."""
        return max(self.delays, default=0) + (
            0 if self.spectra else FILTER_DELAY_SPECTRA / self.channel_width
        )


def pair_index(one: NDArray[np.intp], other: NDArray[np.intp]) -> NDArray[np.intp]:
    """Where the sum of two inputs is saved. It is that of `q conj(q)` with the higher input first."""
    higher = np.maximum(one, other)
    return np.asarray(higher * (higher + 1) // 2 + np.minimum(one, other))


def is_solved(qualities: NDArray[np.void]) -> NDArray[np.bool_]:
    """Whether each gain is known well enough to calibrate."""
    return np.asarray((qualities["error"] <= GOOD_ERROR) & (qualities["weight"] == 1))
