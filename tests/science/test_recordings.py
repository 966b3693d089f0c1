"""The readers and writers against the baseband package, and the real recordings that it ships."""

import json
import subprocess
from pathlib import Path

import astropy.units as u
import baseband.data
import numpy as np
import pytest
import scipy.signal
from astropy.time import Time
from baseband import dada, vdif

SHIPPED = Path(baseband.data.__file__).parent
START = Time("2020-03-04T05:06:07")

# With the rates of those that are too short to tell theirs.
SHIPPED_VDIF = {
    "sample.vdif": None,
    "sample_vlbi.vdif": None,
    "sample_mwa.vdif": 1.28 * u.MHz,
    "sample_arochime.vdif": 390.625 * u.kHz,
    "sample_bps1.vdif": 8 * u.MHz,
}
SHIPPED_DADA = ["sample.dada", "sample_meerkat.dada"]
CORRUPT = "sample_drao_corrupted.vdif"

# What baseband decodes each VDIF code to, and what kahn does.
LEVELS = {
    1: ([-1, 1], [-1, 1]),
    2: ([-3.316505, -1, 1, 3.316505], [-10, -3, 3, 10]),
    4: ((np.arange(16) - 8) / 2.95, np.arange(16) - 8),
    8: ((np.arange(256) - 127.5) / 35.5, np.arange(256) - 128),
}


def in_kahn_levels(values, bits):
    theirs, ours = map(np.asarray, LEVELS[bits])

    def convert(parts):
        codes = np.searchsorted(theirs, parts - 1e-3)
        np.testing.assert_allclose(theirs[codes], parts, atol=1e-5)
        return ours[codes]

    return convert(values.real) + 1j * convert(values.imag) if np.iscomplexobj(values) else convert(values)


@pytest.fixture
def decode(recording_tool):
    def decode(path, **flags):
        flags = [f"--{flag.replace('_', '-')}={value}" for flag, value in flags.items()]
        done = subprocess.run([recording_tool, "decode", path, *flags], capture_output=True, check=False)
        assert done.returncode == 0, done.stderr
        samples = np.frombuffer(done.stdout, np.int8).astype(np.float32).view(np.complex64)
        return samples, json.loads(done.stderr.splitlines()[0])

    return decode


@pytest.fixture
def refusal(recording_tool):
    def refusal(path):
        done = subprocess.run([recording_tool, "decode", path], capture_output=True, check=False)
        assert (done.returncode, done.stdout) == (1, b"")
        assert str(path) in done.stderr.decode()
        # The path has the test's name in it, which may hold the words that are looked for.
        return " ".join(done.stderr.decode().replace(str(path), "").split())

    return refusal


def assert_streams_equal(decode, path, expected, axis, **flags):
    """`expected` is indexed by time, `axis` and channel."""
    for index, channel in np.ndindex(expected.shape[1:]):
        samples, _ = decode(path, **{axis: index}, channel=channel, **flags)
        np.testing.assert_array_equal(samples, expected[:, index, channel])


def test_every_shipped_recording_is_covered():
    found = {path.name for path in SHIPPED.iterdir() if path.suffix in (".vdif", ".dada")}
    assert found == {*SHIPPED_VDIF, *SHIPPED_DADA, CORRUPT}


@pytest.mark.parametrize(("name", "rate"), SHIPPED_VDIF.items())
def test_shipped_vdif(decode, name, rate):
    with vdif.open(SHIPPED / name, "rs", sample_rate=rate, squeeze=False, verify=False) as stream:
        expected, bits, rate = stream.read(), stream.bps, stream.sample_rate.to_value(u.Hz)
    assert_streams_equal(decode, SHIPPED / name, in_kahn_levels(expected, bits), "thread")
    _, description = decode(SHIPPED / name)
    assert (description["bits"], description["complex"]) == (bits, np.iscomplexobj(expected))
    assert description["sample_rate"] == (rate if SHIPPED_VDIF[name] is None else None)


@pytest.mark.parametrize("name", SHIPPED_DADA)
def test_shipped_dada(decode, name):
    with dada.open(SHIPPED / name, "rs", squeeze=False) as stream:
        expected, rate = stream.read(), stream.sample_rate.to_value(u.Hz)
        start = int(stream.start_time.to_value("unix", "decimal") * 10**9)
    assert_streams_equal(decode, SHIPPED / name, expected, "polarization")
    description = decode(SHIPPED / name)[1]
    assert description["sample_rate"] == pytest.approx(rate)
    assert description["start"] == pytest.approx(start, abs=1000)


def test_the_corrupt_recording_is_refused_by_frame_and_fault(refusal):
    message = refusal(SHIPPED / CORRUPT)
    assert "frame 0" in message
    assert "5 bits" in message


def as_complex(real):
    """The same band at half the rate, by one long Fourier transform."""
    return (scipy.signal.hilbert(real) * (-1j) ** np.arange(len(real)))[::2]


@pytest.mark.parametrize("name", [*SHIPPED_VDIF, *SHIPPED_DADA])
def test_every_stream_of_a_shipped_recording_plays(kahn, tmp_path, name):
    is_vdif = name in SHIPPED_VDIF
    options = {"sample_rate": SHIPPED_VDIF[name], "verify": False} if is_vdif else {}
    with (vdif if is_vdif else dada).open(SHIPPED / name, "rs", squeeze=False, **options) as stream:
        expected, bits = stream.read(), stream.bps
    streams = {f"{index}_{channel}": (index, channel) for index, channel in np.ndindex(expected.shape[1:])}
    axis, source = "thread" if is_vdif else "polarization", {"kind": "recording", "path": str(SHIPPED / name)}
    # The CHIME recording has 2,048 streams.
    streams = dict(list(streams.items())[:: 1 + len(streams) // 32])
    processes = {
        f"in_{key}": {**source, axis: index, "channel": channel} for key, (index, channel) in streams.items()
    }
    processes |= {f"out_{key}": {"kind": "sink"} for key in streams}
    channels = [{"from": f"in_{key}", "to": f"out_{key}"} for key in streams]
    (tmp_path / "play.json").write_text(
        json.dumps({"name": "play", "processes": processes, "channels": channels})
    )
    for words in ["run play.json --workers 1 --threads 1", "export play out --no-sync"]:
        subprocess.run([kahn, *words.split(), "--store=store"], cwd=tmp_path, check=True)

    for key, (index, channel) in streams.items():
        played = np.fromfile(tmp_path / f"out/out_{key}.bin", np.int8).astype(np.float32).view(np.complex64)
        wanted = expected[:, index, channel]
        wanted = in_kahn_levels(wanted, bits) if is_vdif else wanted
        if np.iscomplexobj(wanted):
            np.testing.assert_array_equal(played[: len(wanted)], wanted)
        else:
            wanted = as_complex(wanted) * {1: 16, 2: 3, 8: 1}[bits]
            # The two filters differ only at the edges of the band.
            is_inside = np.abs(np.fft.fftfreq(len(wanted))) < 0.47
            error, spectrum = (
                np.fft.fft(part)[is_inside] for part in (played[: len(wanted)] - wanted, wanted)
            )
            assert np.linalg.norm(error) < 0.05 * np.linalg.norm(spectrum)
        assert not played[len(wanted) :].any()


@pytest.mark.parametrize(
    ("name", "band"), [("sample.dada", [16e6, 320e6]), ("sample_meerkat.dada", [400e6, 1400e6])]
)
def test_an_observation_has_the_band_of_a_shipped_recording(kahn, tmp_path, name, band):
    (tmp_path / "antenna_0.dada").symlink_to(SHIPPED / name)
    subprocess.run([kahn, "observe", "--input=.", "--reference=out"], cwd=tmp_path, check=True)
    manifest = json.loads((tmp_path / "out/manifest.bin").read_text())
    assert [manifest[key] for key in ("sample_rate", "centre_frequency", "sideband")] == [*band, "upper"]


OTHER_FORMATS = [
    path
    for suffix in ("m4", "m5b", "raw", "dat", "timestamp")
    for path in sorted(SHIPPED.rglob(f"*.{suffix}"))
]


@pytest.mark.parametrize("path", OTHER_FORMATS, ids=lambda path: path.name)
def test_other_formats_are_refused(refusal, path):
    assert {".m5b": "Mark 5B", ".raw": "GUPPI"}.get(path.suffix, "neither VDIF nor DADA") in refusal(path)


@pytest.mark.parametrize("name", [*SHIPPED_VDIF, *SHIPPED_DADA])
@pytest.mark.parametrize(("kept", "cause"), [(20, "neither VDIF nor DADA"), (500, "truncated after 500")])
def test_recordings_with_no_whole_frame_are_refused(refusal, tmp_path, name, kept, cause):
    (tmp_path / name).write_bytes((SHIPPED / name).read_bytes()[:kept])
    assert cause in refusal(tmp_path / name)


@pytest.mark.parametrize("name", [*SHIPPED_VDIF, *SHIPPED_DADA])
def test_a_cut_end_costs_only_the_last_frame(decode, tmp_path, name):
    (tmp_path / name).write_bytes((SHIPPED / name).read_bytes()[:-8])
    (whole, _), (cut, description) = decode(SHIPPED / name), decode(tmp_path / name)
    assert "truncated" in description["truncation"]
    assert len(cut) >= len(whole) / 2
    assert np.array_equal(cut, whole[: len(cut)])


@pytest.mark.parametrize("bits", LEVELS)
@pytest.mark.parametrize("is_complex", [False, True])
@pytest.mark.parametrize(("edv", "channels"), [(False, 1), (0, 4), (1, 1), (1, 2)])
def test_vdif_that_baseband_writes(decode, refusal, tmp_path, bits, is_complex, edv, channels):
    """Two threads that start within a second, and run into the next but one."""
    parts = np.random.default_rng(bits).choice(LEVELS[bits][0], (2, 16_000, 2, channels))
    samples = parts[0] + 1j * parts[1] if is_complex else parts[0]
    path = tmp_path / "written.vdif"
    layout = {"bps": bits, "complex_data": is_complex, "edv": edv, "nchan": channels, "nthread": 2}
    timing = {"sample_rate": 8 * u.kHz, "samples_per_frame": 320, "time": START + 0.4 * u.s}
    with vdif.open(path, "ws", squeeze=False, **layout, **timing) as stream:
        stream.write(samples)
    rate = {} if edv else {"sample_rate": 8000}
    assert edv or "`sample_rate = 8000`" in refusal(path)
    assert_streams_equal(decode, path, in_kahn_levels(samples, bits), "thread", **rate)
    assert decode(path, **rate)[1]["sample_rate"] == 8000


@pytest.mark.parametrize("name", ["joined.dada", "{utc_start}_{obs_offset:016d}.000000.dada"])
def test_a_dada_sequence_that_baseband_writes(decode, tmp_path, name):
    parts = np.random.default_rng(0).integers(-128, 128, (2, 3000, 2, 3))
    samples = parts[0] + 1j * parts[1]
    layout = {"bps": 8, "complex_data": True, "npol": 2, "nchan": 3, "samples_per_frame": 1000}
    with dada.open(str(tmp_path / name), "ws", sample_rate=2.5 * u.MHz, time=START, **layout) as stream:
        stream.write(samples)
    assert_streams_equal(decode, min(tmp_path.iterdir()), samples, "polarization")


@pytest.mark.parametrize("suffix", ["vdif", "dada"])
def test_baseband_reads_what_kahn_writes(recording_tool, tmp_path, suffix):
    parts = np.random.default_rng(0).integers(-128, 128, 2 * 2_600_000, dtype=np.int8)
    path = tmp_path / f"antenna.{suffix}"
    subprocess.run([recording_tool, "encode", path], input=parts.tobytes(), check=True)
    with baseband.open(path, "rs") as stream:
        assert stream.sample_rate == 2.5 * u.MHz
        assert stream.start_time.isot.startswith("2000-01-01T00:00:00.000")
        samples = in_kahn_levels(stream.read(), 8) if suffix == "vdif" else stream.read()
    np.testing.assert_array_equal(samples, parts.astype(np.float32).view(np.complex64))
