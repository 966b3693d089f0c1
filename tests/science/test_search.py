"""Injects pulses and interference into voltages that the product's generator did not make.

`pytest -s` prints the table of completeness in crates/radio/src/search/mod.rs.
"""

from itertools import pairwise

import numpy as np
import pytest

from model import search
from model.units import BLOCK_SAMPLES
from voltages import BAND, ZENITH, Band, Burst, noise, observe, sky

PULSES_A_RUN, RUNS = 100, 3


def hear(kahn, folder, bursts, seconds, antennas=1, band=BAND, seed=0, **options):
    random = np.random.default_rng(seed)

    def voltages(block):
        if antennas == 1:
            return [sky(random, bursts, block, band, floor=1)]
        shared = sky(random, bursts, block, band, floor=0)
        return [shared + noise(random) for _ in range(antennas)]

    return observe(kahn, folder, int(seconds / band.block_seconds) + 1, voltages, band=band, **options)


def pulse(time, measure, width, snr, band=BAND):
    """One with about this signal-to-noise ratio in one antenna."""
    smeared = max(width, band.delay(measure, band.channels[0]) / 256, band.block_seconds / 64)
    return Burst(time, measure, width, snr * np.sqrt(smeared / band.rate) / width)


def matches(found, burst, band=BAND):
    """Which candidates run along the burst at both ends of the band."""
    reach = burst.width + band.delay(burst.measure, band.channels[0]) / 100 + band.block_seconds / 20
    early = found["time"] - burst.time
    late = early + band.delay(found["measure"] - burst.measure, band.channels[0])
    return (abs(early) < reach) & (abs(late) < reach)


def reported(night, bursts, band=BAND):
    """Each burst's signal-to-noise ratio, or 0. Every confirmed candidate must be one of them, and each only once."""
    found = night.pulses
    matching = np.array([matches(found, burst, band) for burst in bursts])
    assert matching.any(axis=0).all(), found[~matching.any(axis=0)]
    assert (matching.sum(axis=1) <= 1).all(), found[matching[matching.sum(axis=1) > 1].any(axis=0)]
    return matching @ found["snr"]


def ideal(night, bursts, band=BAND):
    """What the best boxcar at each burst's true measure and time gets from the saved beam."""
    beam, value = night.sink("beam_0", "<f4", 256), band.block_seconds / 64
    means = beam[: len(beam) // 64 * 64].reshape(-1, 64, 256).mean(axis=1)
    live = np.arange(1, 256)
    deviations = np.where(beam > 0, 4 * (beam / np.median(means, axis=0).clip(1) - 1), 0)
    ratios = []
    for burst in bursts:
        delays = np.rint(band.delay(burst.measure, band.channels[live]) / value).astype(int)
        # The filter bank delays the sky by a tenth of a value.
        middle, width = burst.time / value + 0.1, np.hypot(burst.width / value, delays.max() / 256)
        best = 0
        for values in {max(1, round(width * share)) for share in (0.75, 1, 1.25)}:
            for start in round(middle - values / 2) + np.arange(-1, 2):
                times = start + np.arange(values)[:, None] + delays
                best = max(best, deviations[times, live].sum() / np.sqrt(times.size))
        ratios.append(best)
    return np.array(ratios)


def assert_dumps_hold(night, bursts, band=BAND):
    verdicts = night.sink("verdicts", "u1")
    for burst in bursts:
        arrivals = burst.time + band.delay(burst.measure, band.channels)
        edges = np.add.outer([-0.4 * burst.width, 0.4 * burst.width], arrivals)
        assert verdicts[(edges / band.block_seconds).astype(int)].mean() > 0.97, burst


def random_pulses(random):
    """They follow closely, so that several are in the band at once, but do not cross."""
    bursts, top, bottom = [], 0.0, 0.0
    for _ in range(PULSES_A_RUN):
        measure, width = random.uniform(20, 300), 0.002 * 100 ** random.uniform()
        sweep = BAND.delay(measure, BAND.channels[0])
        time = max(top, bottom - sweep) + 2 * width + random.uniform(0.1, 0.5)
        bursts.append(pulse(time, measure, width, 5 * 100 ** random.uniform() ** 2))
        top, bottom = time + 2 * width, time + 2 * width + sweep
    return bursts, bottom + 0.5


def test_the_search_is_complete_over_its_range(kahn, tmp_path):
    best, found, total, doubtful = [], [], 0, []
    for run in range(RUNS):
        bursts, seconds = random_pulses(np.random.default_rng(run))
        night = hear(kahn, tmp_path / str(run), bursts, seconds, seed=run)
        ratios = reported(night, bursts)
        assert_dumps_hold(night, [burst for burst, ratio in zip(bursts, ratios, strict=True) if ratio > 0])
        doubtful += night.pulses[night.pulses["confirmed"] == 2][["width", "snr"]].tolist()
        best, found, total = np.append(best, ideal(night, bursts)), np.append(found, ratios), total + seconds

    print(f"\n{len(best)} pulses in {total:.0f} s, and no other confirmed candidate")
    for low, high in pairwise([0, 7, 8, 9, 10, 15, 50, np.inf]):
        shares = (found / best)[(low <= best) & (best < high)]
        seen = shares[shares > 0] if shares.any() else [np.nan]
        print(
            f"{low} to {high}: {np.count_nonzero(shares)} of {len(shares)}, {min(seen):.2f}, {np.median(seen):.2f}"
        )
    print(f"{len(doubtful)} are doubtful, with these widths and ratios: {sorted(doubtful)}")
    assert all(width > 32 and snr < 20 for width, snr in doubtful)
    assert np.count_nonzero(best >= 10) > 150
    assert (found >= 0.8 * best)[best >= 10].all()


def test_noise_seldom_reaches_even_the_lowest_threshold(kahn, tmp_path):
    night = hear(kahn, tmp_path, [], 60, settings="search.threshold = 6")
    print(f"\n{len(night.pulses)} candidates of 6 or more in 60 s of noise")
    assert len(night.pulses) <= 8
    assert (night.pulses["snr"] < 7).all()


@pytest.mark.parametrize(("measure", "width"), [(25, 0.002), (280, 0.003), (60, 0.04), (200, 0.2), (25, 0.2)])
def test_brighter_is_never_worse(kahn, tmp_path, measure, width):
    # The brightest stops short of saturating the raw samples, and the calibrated ones.
    block_share, band_share = min(1, width / 0.1), min(1, width / BAND.delay(measure, BAND.channels[0]))
    brightest = min(100, 12 / band_share, 40 / block_share)
    bursts = [
        Burst(0.6 + 3 * n, measure, width, power) for n, power in enumerate(np.geomspace(0.3, brightest, 5))
    ]
    ratios = reported(hear(kahn, tmp_path, bursts, 15, antennas=2), bursts)
    assert ratios[0] > 0
    assert (np.diff(ratios) > 0).all(), ratios


def test_pulses_that_saturate_every_antenna_are_found_and_stay_out_of_the_visibilities(kahn, tmp_path):
    pulses = [Burst(0.6, 25, 0.2, 30), Burst(2.6, 100, 0.02, 1000), Burst(4.6, 25, 0.002, 1e4)]
    night = hear(
        kahn, tmp_path, [*pulses, Burst(6.6, 0, 0.1, 1000)], 7.5, antennas=2, flags="--integration 1"
    )
    assert (reported(night, pulses) > 10_000).all()
    assert_dumps_hold(night, pulses)
    assert not night.weights[[6, 27, 44, 63]].any()
    powers = night.sink("visibilities_100", "<c8", 3)[:, [0, 2]].real
    assert np.array_equal(powers > 0, night.weights[:, :, 100] == 1)


def test_one_saturated_antenna_does_not_blind_the_beam(kahn, tmp_path):
    burst = pulse(0.5, 50, 0.005, 15)

    def heard_beside(level):
        random = np.random.default_rng(0)

        def voltages(block):
            shared = sky(random, [burst], block, BAND, floor=0)
            return [shared + noise(random), shared + noise(random), level * noise(random)]

        return reported(observe(kahn, tmp_path / str(level), 15, voltages), [burst])

    assert heard_beside(20) == heard_beside(0) > 0


@pytest.mark.parametrize("period", [0.033, 0.25])
def test_every_pulse_of_a_pulsar_is_a_candidate(kahn, tmp_path, period):
    bursts = [pulse(0.5 + period * turn, 57, 0.003, 25) for turn in range(21)]
    assert reported(hear(kahn, tmp_path, bursts, 7), bursts).all()


def test_a_far_brighter_neighbour_that_crosses_a_pulse_does_not_hide_it(kahn, tmp_path):
    faint = [pulse(time, 150, 0.005, 15) for time in (1, 4, 7)]
    neighbours = [pulse(1.3, 40, 0.01, 500), pulse(3.7, 290, 0.02, 500), pulse(7.4, 0, 0.01, 150)]
    assert reported(hear(kahn, tmp_path, faint + neighbours, 9), faint + neighbours[:2]).all()


def test_a_pulse_in_another_beam_hides_nothing(kahn, tmp_path):
    random, east = np.random.default_rng(0), [0, 8, 16, 24]
    bright, faint = pulse(1, 100, 0.005, 40), pulse(1.02, 50, 0.005, 5)
    # The second beam is 3.6 degrees east, at the first's null.
    phases = np.exp(2j * np.pi * np.arange(4) / 4)

    def voltages(block):
        first, second = (sky(random, [burst], block, BAND, floor=0) for burst in (bright, faint))
        return [first + second * phase + noise(random) for phase in phases]

    beams = f"{{ {ZENITH} }}, {{ ra = 284.0414, dec = 0 }}"
    night = observe(kahn, tmp_path, 25, voltages, positions=[[x, 0, 0] for x in east], beams=beams)
    assert reported(night, [bright, faint]).all()
    assert night.pulses["beam"].tolist() == [0, 1]


def test_undispersed_bursts_are_not_confirmed(kahn, tmp_path):
    random, bursts = np.random.default_rng(0), []
    for time in np.arange(0.5, 50, 0.7):
        channels, width = int(256 ** random.uniform(0, 1.2)), 0.002 * 200 ** random.uniform()
        lowest = BAND.channels[0] + random.uniform(0, max(256 - channels, 0)) * BAND.rate / 256
        power = min(10 * 30 ** random.uniform() / np.sqrt(width * BAND.rate) * 256 / min(channels, 256), 300)
        bursts.append(Burst(time, 0, width, power / 4, lowest, lowest + channels * BAND.rate / 256))
    night = hear(kahn, tmp_path, bursts, 51, antennas=4)
    assert night.pulses.tolist() == []
    assert not night.sink("verdicts", "u1").any()


def test_steps_that_vary_across_the_band_are_no_pulses(kahn, tmp_path):
    """As when an antenna is flagged, or gets a new gain, in a beam that has a source's fringes in it."""
    random, across = np.random.default_rng(0), np.fft.fftfreq(BLOCK_SAMPLES)
    steps = [(0.005 * 60 ** random.uniform(), random.uniform(0, 4), random.uniform()) for _ in range(40)]

    def voltages(block):
        size, turns, phase = steps[block // 11]
        return [
            np.fft.ifft(
                noise(random) * np.sqrt(1 + size * np.cos(2 * np.pi * (turns * across + phase))), norm="ortho"
            )
        ]

    assert observe(kahn, tmp_path, 11 * len(steps), voltages).pulses.tolist() == []


@pytest.mark.parametrize("share", [0, 0.4])
def test_bright_pulses_are_found_while_a_small_array_loses_frames(kahn, tmp_path, share):
    """All antennas but the first lose a frame in this share of their blocks."""
    random, bursts = np.random.default_rng(0), [pulse(2 + 2 * n, 200, 0.15, 25) for n in range(6)]

    def voltages(block):
        shared = sky(random, bursts, block, BAND, floor=0)
        antennas = np.array([shared + noise(random) for _ in range(4)])
        antennas[1:, :4000] *= random.random((3, 1)) >= share
        return antennas

    night = observe(kahn, tmp_path, 140, voltages)
    assert [bool(matches(night.pulses, burst).any()) for burst in bursts] == [True] * len(bursts)


def test_a_pulse_that_fills_one_block_is_no_step(kahn, tmp_path):
    """Its sweep is only ten values."""
    band = Band(5e6, 800e6)
    time = 12.5 * band.block_seconds - band.delay(100, band.channels[0]) / 2
    bursts = [pulse(time, 100, band.block_seconds, 50, band)]
    assert reported(hear(kahn, tmp_path, bursts, 1.2, band=band), bursts, band) > 40


def test_faint_pulses_are_found_among_small_steps(kahn, tmp_path):
    random, bursts = np.random.default_rng(0), [pulse(1 + 1.4 * n, 100, 0.05, 15) for n in range(6)]
    levels = 1 + 0.03 * (np.random.default_rng(1).random(90) < 0.3)
    night = observe(kahn, tmp_path, 90, lambda n: [sky(random, bursts, n, BAND, floor=1) * levels[n] ** 0.5])
    assert all(matches(night.pulses, burst).any() for burst in bursts)


def test_a_weak_undispersed_burst_spares_the_faint_pulse_that_it_crosses(kahn, tmp_path):
    faint = [pulse(1 + 1.5 * n, 40, 0.005, 13) for n in range(3)]
    rises = [Burst(burst.time + 0.12, 0, 0.15, 0.05) for burst in faint]
    assert reported(hear(kahn, tmp_path, faint + rises, 5), faint).all()


@pytest.mark.parametrize(("antennas", "share", "flux"), [(30, 0.03, 0), (6, 0.3, 0.2)])
def test_faint_pulses_are_found_while_an_array_loses_frames(kahn, tmp_path, antennas, share, flux):
    """A source off the beam reaches the antennas up to 3 µs apart, so its steps vary across the band."""
    random, snr = np.random.default_rng(0), 14 * (1 + flux) / (1 - share) / antennas
    bursts = [pulse(0.5 + 0.6 * n, 60, 0.02, snr) for n in range(6)]
    phases = np.exp(2j * np.pi * random.uniform(0, 3e-6, (antennas, 1)) * BAND.frequencies(BLOCK_SAMPLES))

    def voltages(block):
        shared, source = sky(random, bursts, block, BAND, floor=0), flux**0.5 * noise(random)
        heard = np.array([shared + noise(random) for _ in range(antennas)])
        if flux:
            heard += np.fft.ifft(source * phases, norm="ortho")
        heard[1:, :4000] *= random.random((antennas - 1, 1)) >= share
        return heard

    night = observe(kahn, tmp_path, 42, voltages)
    assert reported(night, bursts).all()
    beam = night.sink("beam_0", "<f4", 256)
    deviations, parts = search.deviations(beam), search.parts(beam)
    # The model takes no events out, so it knows only the pulses that none crosses.
    events = night.sink("candidates", search.CANDIDATE)["time"]
    alone = night.pulses[(abs(night.pulses["time"][:, None] - events) < 0.5).sum(axis=1) == 1]
    modelled = [search.snr_within_parts(deviations, search.Boxcar.of(it), parts) for it in alone]
    assert len(alone) >= 3
    assert alone["snr"] == pytest.approx(modelled, rel=0.002)


def test_a_wide_pulse_is_doubtful_unless_it_shows_within_blocks_and_is_dumped_either_way(kahn, tmp_path):
    bursts = [pulse(1 + 2 * n, 100, 0.18, snr) for n, snr in enumerate([9, 10, 11, 12, 14, 30])]
    night = hear(kahn, tmp_path, bursts, 13)
    beam = search.deviations(night.sink("beam_0", "<f4", 256))
    within = np.array([search.snr_within_blocks(beam, search.Boxcar.of(found)) for found in night.pulses])
    assert night.pulses["confirmed"].tolist() == np.where(within < 5, 2, 1).tolist()
    assert set(night.pulses["confirmed"]) == {1, 2}
    assert_dumps_hold(night, [it for it, ratio in zip(bursts, reported(night, bursts), strict=True) if ratio])


@pytest.mark.parametrize(("band", "measure"), [(Band(10e6, 408e6), 250), (Band(2.5e6, 50e6), 10)])
def test_the_sweep_follows_from_the_band(kahn, tmp_path, band, measure):
    bursts = [pulse(0.5, measure, 0.002, 20, band), pulse(2, measure / 2, 0.15, 20, band)]
    night = hear(kahn, tmp_path, bursts, 4, band=band)
    assert (reported(night, bursts, band) >= 0.8 * ideal(night, bursts, band)).all()
    assert_dumps_hold(night, bursts, band)


def test_the_array_file_sets_the_range_the_threshold_and_the_dump(kahn, tmp_path):
    bursts = [pulse(0.5, 700, 0.02, 40), pulse(6, 500, 0.02, 12), pulse(10, 100, 0.02, 40)]
    settings = "[search]\nmeasures = [400, 800]\nwidths = [0.01, 0.05]\nthreshold = 20\ndump_blocks = 3"
    night = hear(kahn, tmp_path, bursts, 12, settings=settings)
    assert (reported(night, bursts) > 0).tolist() == [True, False, False]
    assert np.flatnonzero(night.sink("verdicts", "u1")).tolist() == [4, 5, 6]
