"""A visibility is right or has no weight, in voltages that the product's generator did not make."""

import numpy as np
import pytest

from model.units import BLOCK_SAMPLES
from voltages import BAND, LIGHT_SPEED, ZENITH, Burst, noise, observe, sky

BLOCKS = 8
FLAGS = f"--integration {BLOCKS}"
GAINS = np.array([1, 1.3, 0.7, 1, 1.2, 0.9]) * np.exp(1j * np.radians([0, 70, 160, -110, 40, -90]))
ROWS, COLUMNS = np.tril_indices(6)
IS_CROSS = ROWS != COLUMNS


def calibrate(kahn, folder, flux, integrations, change, gains=GAINS):
    """Six antennas under a source at the zenith. `change(integration, block, antenna, sky, noise)` gives a voltage."""
    random = np.random.default_rng(1)

    def voltages(block):
        source = noise(random) * flux**0.5
        return [
            gain * change(block // BLOCKS, block, n, source, noise(random)) for n, gain in enumerate(gains)
        ]

    settings = f"sources = [{{ {ZENITH}, flux = {flux} }}]"
    return observe(kahn, folder, integrations * BLOCKS, voltages, settings=settings, flags=FLAGS)


def plain(integration, block, antenna, source, own):
    return source + own


def error(night, integration, flux, channels=slice(1, None)):
    """The root mean square over what has weight, as a share of the flux."""
    return np.sqrt(np.nanmean(abs(night.fluxes(integration)[channels, IS_CROSS] / flux - 1) ** 2))


def carrier(channel, power, block):
    seconds = (block * BLOCK_SAMPLES + np.arange(BLOCK_SAMPLES)) / BAND.rate
    return np.sqrt(2 * power / 256) * np.exp(2j * np.pi * (BAND.channels[channel] - BAND.centre) * seconds)


@pytest.mark.parametrize("level", [1 / 16, 1 / 4, 2.3])
def test_any_ordinary_level_calibrates(kahn, tmp_path, level):
    night = calibrate(kahn, tmp_path, 0.3, 4, plain, GAINS * level)
    assert night.summed[:, :, 1:].mean() > 0.99
    assert not night.weights[: 2 * BLOCKS].any()
    assert night.weights[2 * BLOCKS :, :, 1:].mean() > 0.99
    assert error(night, 3, 0.3) < 0.1


def test_one_bit_samples_calibrate(kahn, tmp_path):
    def signs(integration, block, antenna, source, own):
        return np.sign((GAINS[antenna] * (source + own)).view(float)).view(complex) / 16

    night = calibrate(kahn, tmp_path, 0.3, 4, signs, np.ones(6))
    assert (night.qualities["error"][-1, :, 1:] < 0.1).all()
    assert error(night, 3, 0.3) < 0.15


def test_the_stated_error_is_the_true_one(kahn, tmp_path):
    night = calibrate(kahn, tmp_path, 0.15, 3, plain)
    gains, stated = night.gains[-1, :, 1:], night.qualities["error"][-1, :, 1:]
    ratios = gains / GAINS[:, None]
    actual = abs(ratios * np.exp(-1j * np.angle(ratios.sum(axis=0))) - 1)
    assert np.sqrt(np.mean((actual / stated) ** 2)) == pytest.approx(1, abs=0.25)


@pytest.mark.parametrize("flux", [0.002, 0.02, 0.04])
def test_a_faint_calibrator_does_not_spoil_good_antennas(kahn, tmp_path, flux):
    night = calibrate(kahn, tmp_path, flux, 6, plain, np.ones(6))
    assert night.summed[:, :, 1:].mean() > 0.9
    assert error(night, 5, flux) < 1.15 * error(night, 0, flux)
    assert np.nanmedian(abs(night.fluxes(5)[:, ~IS_CROSS] - 1 - flux)) < 0.1


@pytest.mark.parametrize("phases", [np.zeros(6), np.arange(6) ** 2])
def test_a_carrier_too_faint_to_flag_spoils_no_later_integration(kahn, tmp_path, phases):
    def change(integration, block, antenna, source, own):
        return source + own + (integration == 2) * carrier(100, 0.3, block) * np.exp(1j * phases[antenna])

    night = calibrate(kahn, tmp_path, 0.2, 6, change)
    assert np.delete(night.summed[:, :, 100].reshape(6, -1), 2, axis=0).mean() > 0.98
    assert max(error(night, integration, 0.2, 100) for integration in (3, 4, 5)) < 0.15


def test_a_deaf_antenna_has_no_weight_until_it_hears_again(kahn, tmp_path):
    def change(integration, block, antenna, source, own):
        return own + source * (antenna != 3 or integration not in (1, 2))

    night = calibrate(kahn, tmp_path, 0.3, 6, change)
    kept = night.summed[:, :, 1:].reshape(6, BLOCKS, 6, -1).mean(axis=(1, 3))
    assert kept[:, 3].round(1).tolist() == [1, 1, 0, 0, 0, 1]
    assert not night.sink("visibilities_9", "<c8", 21)[3, (ROWS == 3) | (COLUMNS == 3)].any()
    assert np.delete(kept, 3, axis=1).min() > 0.98
    assert max(error(night, integration, 0.3) for integration in (2, 3, 4, 5)) < 0.1


@pytest.mark.parametrize("factor", [0, 1j, np.exp(0.5j), 0.6, 1.5])
def test_a_gain_that_jumps_has_no_weight_until_it_is_solved_again(kahn, tmp_path, factor):
    def change(integration, block, antenna, source, own):
        return own + source * (factor if antenna == 3 and integration >= 3 else 1)

    night = calibrate(kahn, tmp_path, 0.3, 6, change)
    kept = night.summed[:, :, 1:].reshape(6, BLOCKS, 6, -1).mean(axis=(1, 3))
    assert kept[:, 3].round(1).tolist() == [1, 1, 1, 0, 0, factor != 0]
    assert night.weights[5 * BLOCKS :, :, 1:].mean() > (0.98 if factor else 0.8)
    assert not night.sink("visibilities_9", "<c8", 21)[3:5, (ROWS == 3) | (COLUMNS == 3)].any()
    assert np.delete(kept, 3, axis=1).min() > 0.98
    assert max(error(night, integration, 0.3) for integration in range(2, 6)) < 0.1


def test_a_noisy_antenna_counts_for_less_in_the_beam(kahn, tmp_path):
    night = calibrate(
        kahn, tmp_path, 0.5, 4, lambda _, __, antenna, source, own: own + source / (1 + 2 * (antenna == 5))
    )
    shares = np.median(night.qualities["beam_weight"][-1], axis=1) / 256
    assert shares == pytest.approx([1, 1, 1, 1, 1, 1.25 * 1.5 / 9.5], abs=0.02)
    assert error(night, 3, 0.5) < 0.1


def test_saturated_loud_and_masked_data_has_no_weight(kahn, tmp_path):
    random = np.random.default_rng(1)
    bursts = [Burst(0.85, 0, 0.5, 100, *BAND.channels[[150, 170]])]

    def voltages(block):
        quiet = noise(random) / 8 * (1 + 9 * (block in (5, 6)))
        return [noise(random) * (1 + 7 * (block == 3)), quiet, sky(random, bursts, block, BAND, floor=1)]

    weights = observe(kahn, tmp_path, 12, voltages, settings="flagging.masked = [7, 200]").summed
    expected = np.ones_like(weights)
    expected[:, :, [0, 7, 200]] = expected[3, 0] = expected[5:7, 1] = expected[5:11, 2, 150:171] = 0
    assert not weights[expected == 0].any()
    # The block after a loud one starts with its last samples.
    expected[4, 0] = expected[7, 1] = 0
    assert weights[expected == 1].mean() > 0.99


@pytest.mark.parametrize(
    ("kilometres", "flags", "blocks"), [(2.7, "", 40), (2.7, "--integration 48", 48), (30, "", 6)]
)
def test_long_baselines_have_the_right_gains(kahn, tmp_path, kilometres, flags, blocks):
    random, east = np.random.default_rng(1), 1000 * kilometres * np.array([0, 0.1, 0.25, 0.45, 0.7, 1])
    frequencies = BAND.frequencies(BLOCK_SAMPLES)

    def voltages(block):
        # The source is 20 degrees east of the meridian, and on the equator with the array.
        angle = np.radians(20) - 2 * np.pi * (block + 0.5) * BAND.block_seconds / 86164.09
        source = noise(random) * 0.5**0.5
        delayed = (source * np.exp(2j * np.pi * frequencies * x * np.sin(angle) / LIGHT_SPEED) for x in east)
        return [
            gain * np.fft.ifft(wave + noise(random), norm="ortho")
            for gain, wave in zip(GAINS, delayed, strict=True)
        ]

    positions, settings = (
        [[float(x), 0, 0] for x in east],
        "sources = [{ ra = 300.4606, dec = 0, flux = 0.5 }]",
    )
    night = observe(kahn, tmp_path, blocks, voltages, positions=positions, settings=settings, flags=flags)
    assert abs(night.gains[-1, :, 1:]).mean(axis=1) == pytest.approx(abs(GAINS), rel=0.02)
    if kilometres < 10 and not flags:
        fluxes = np.nanmean(abs(night.fluxes(3)[1:]), axis=0)
        assert fluxes == pytest.approx(np.where(IS_CROSS, 0.5, 1.5), rel=0.03)
