"""`kahn dump` and the search's dumps: baseband reads the sender's samples at the sender's times."""

import contextlib
import dataclasses
import io
import json
import random
import shutil
import socket
import subprocess
import threading
import time

import numpy as np
import pytest
from astropy import units
from astropy.time import Time
from baseband import vdif
from conftest import ARRAY, wait_until

import kahn
from kahn.radio import Observation, observation_network
from kahn.radio.dawn import end_night, write_all
from kahn.radio.dumps import write_dumps
from kahn.radio.follow import follow

FRAME, FRAMES = 4000, 20
RATE = FRAME * FRAMES


def samples(station, frame):
    """Every seventh frame is all zeros, as a gap is."""
    parts = np.random.default_rng([station, frame]).integers(-100, 100, 2 * FRAME) * (frame % 7 > 0)
    return parts.astype(np.float32).view(np.complex64)


def packet(station, frame):
    second, number = divmod(frame, FRAMES)
    layout = {"bps": 8, "complex_data": True, "nchan": 1, "samples_per_frame": FRAME, "station": station}
    header = vdif.VDIFHeader.fromvalues(edv=0, time=Time(second, format="unix"), **layout)
    header["frame_nr"] = number
    vdif.VDIFFrame.fromdata((samples(station, frame)[:, None] + (0.5 + 0.5j)) / 35.5, header).tofile(
        data := io.BytesIO()
    )
    return data.getvalue()


def read(path):
    """Its first sample's time, its station, and its samples, with NaN for those that are marked as invalid."""
    with vdif.open(path, "rs", fill_value=np.nan) as stream:
        return stream.start_time, stream.header0["station_id"], np.round(stream.read() * 35.5 - (0.5 + 0.5j))


def free_port():
    """Below the ports of outgoing connections."""
    while True:
        with (
            contextlib.suppress(OSError),
            socket.socket() as tcp,
            socket.socket(type=socket.SOCK_DGRAM) as udp,
        ):
            address = "127.0.0.1", random.SystemRandom().randrange(30_000, 32_000)
            tcp.bind(address), udp.bind(address)
            return address


@pytest.fixture
def listeners(bucket, tmp_path, monkeypatch):
    """Workers to which stations 0 and 1 send. The last is a spare."""
    monkeypatch.setenv("KAHN_STORE", bucket)
    cluster, addresses, is_over = kahn.Cluster(), [free_port() for _ in range(4)], threading.Event()
    named = [f"{host}:{port}" for host, port in addresses]
    (tmp_path / "array.toml").write_text(
        f"latitude = 0\nlongitude = 0\nsample_rate = {RATE}\ncentre_frequency = 60e6\nbeams = [{{ ra = 0, dec = 0 }}]\n"
        f"input = {{ kind = 'live', sender = '127.0.0.1', listeners = {named[:3]} }}\n"
        "antennas = [{ position = [0, 0, 0] }, { position = [9, 0, 0] }]"
    )

    def send():
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            frame = int(time.time() * FRAMES)
            while not is_over.wait((frame + 1) / FRAMES - time.time()):
                for data in packet(0, frame), packet(1, frame):
                    for address in addresses[:3]:
                        out.sendto(data, address)
                frame += 1

    with contextlib.ExitStack() as stack:
        workers = []
        for name in named:
            flags = [f"--listen={name}", f"--disk={tmp_path / name}", "--disk-size=10MB", "--threads=1"]
            workers.append(stack.enter_context(subprocess.Popen([cluster.binary.path, "worker", *flags])))
            stack.callback(workers[-1].kill)

        def map_all():
            with contextlib.suppress(kahn.KahnError):
                chosen = cluster.binary.call("map", array=tmp_path / "array.toml", lateness=2, json=True)
                return json.loads(chosen)["spares"] == named[3:]

        wait_until(map_all)
        packet(0, FRAMES * 1_700_000_000)
        (sender := threading.Thread(target=send)).start()
        stack.callback(sender.join)
        stack.callback(is_over.set)
        yield workers


def start_dump(folder, first, seconds, *flags):
    words = [
        kahn.Cluster().binary.path,
        "dump",
        folder,
        "--from",
        str(first),
        "--seconds",
        str(seconds),
        *flags,
    ]
    return subprocess.Popen(words, stderr=subprocess.PIPE, text=True)


def dump(*words):
    with start_dump(*words) as running:
        return running.stderr.read(), running.wait()


def test_a_dump_has_the_senders_samples_through_a_kill(listeners, tmp_path, request):
    wait_until(lambda: dump(tmp_path / f"{time.time()}", -0.01, 0.2)[1] == 0)
    second = int(time.time()) + 1
    with start_dump(tmp_path / "out", f"{Time(second + 0.21, format='unix').isot}Z", 1.56) as running:
        time.sleep(max(0, second + 0.8 - time.time()))
        listeners[0].kill()
        assert running.wait() == 0, running.stderr.read()
    for station in 0, 1:
        start, stated, found = read(tmp_path / f"out/antenna_{station}.vdif")
        sent = np.concatenate([samples(station, FRAMES * second + frame) for frame in range(4, 36)])
        assert (start.unix, stated) == (pytest.approx(second + 0.2, abs=1e-6), station)
        assert np.array_equal(np.nan_to_num(found), sent)
        assert np.isnan(found[::FRAME]).tolist() == [
            (FRAMES * second + frame) % 7 == 0 for frame in range(4, 36)
        ]

    def comes_to_say(cause):
        wait_until(lambda: time.sleep(1) or cause in dump(tmp_path / f"{time.time()}", second, 0.1)[0])

    # Only the killed worker's disk still has that second, until it comes back empty.
    _, _, listen, disk, *_ = listeners[0].args
    comes_to_say(f"stations 0, 1: {listen.removeprefix('--listen=')} may hold it, and doesn't answer")
    shutil.rmtree(disk.removeprefix("--disk="))
    request.addfinalizer((again := subprocess.Popen(listeners[0].args)).wait)
    request.addfinalizer(again.kill)
    comes_to_say("stations 0, 1: the disks no longer hold it")
    said, code = dump(tmp_path / "gone", second, 0.1)
    assert code == 1 and "nothing is written" in said and not any((tmp_path / "gone").iterdir())
    said, code = dump(tmp_path / "rest", second, int(time.time()) - second, "--stations=1=7")
    assert code == 1 and "station 1: the disks no longer hold it" in said
    (file,) = (tmp_path / "rest").iterdir()
    start, stated, found = read(file)
    first = round(start.unix * FRAMES)
    sent = np.concatenate([samples(1, first + frame) for frame in range(len(found) // FRAME)])
    assert first > second * FRAMES and np.array_equal(np.nan_to_num(found), sent[: len(found)])
    assert (file.name, stated) == ("antenna_7.vdif", 1)
    for flags, cause in ([], "exists already"), (["--stations=2"], "no station 2"):
        said, code = dump(tmp_path / "out", second, 1, *flags)
        assert code == 2 and cause in said
    assert kahn.Cluster().jobs() == []


def test_the_searchs_dumps_have_each_inputs_own_time(empty, tmp_path):
    text = (
        ARRAY.partition("  { position = [-11")[0].replace("[7, 1, 0.4]", "[7, 1, 0.4], delay_ns = 1200")
        + "]\n"
    )
    (array := tmp_path / "array.toml").write_text(text)
    empty.binary.call("observe", array=array, seconds=4.2, record=tmp_path / "sent")
    # The inputs with the shorter cables are then delayed by three samples.
    array.write_text(f"wideband = true\n{text}")
    job = empty.run(
        observation_network(empty, array=array, input=tmp_path / "sent", integration=20), workers=1
    )
    observation = end_night(job, tmp_path / "dawn")
    list(write_all(observation, tmp_path / "dawn"))
    list(follow(job, tmp_path / "followed", 2, free=True))
    (folder,), blocks = (tmp_path / "dawn/dumps").iterdir(), observation.dumped_blocks()
    for antenna, shift in (0, 3), (1, 0):
        path = folder / f"antenna_{antenna}.vdif"
        start, _, found = read(path)
        first = round(((start - Time("2024-01-05T14:00:00")) * 2.5 * units.MHz).to_value(1))
        dumped = slice(blocks[0] * 262_144 - shift, (blocks[-1] + 1) * 262_144 - shift)
        sent = read(tmp_path / "sent" / path.name)[2][dumped]
        assert np.array_equal(found[dumped.start - first : dumped.stop - first], sent)
        assert (tmp_path / "followed" / path.relative_to(tmp_path / "dawn")).read_bytes() == path.read_bytes()


def test_a_dump_that_has_not_ended_is_written_in_parts_and_then_whole(empty, tmp_path):
    (array := tmp_path / "array.toml").write_text(ARRAY.partition("  { position = [-11")[0] + "]\n")
    job = empty.run(observation_network(empty, array=array, seconds=4.2, integration=20), workers=1)
    blocks, block_bytes = Observation(job).dumped_blocks(), 2 * 262_144

    def write(folder, saved=None, freed=0):
        observation = Observation(job)
        sinks = observation.status.sinks
        sinks["dump_1"] = dataclasses.replace(
            sinks["dump_1"], saved_bytes=(saved or len(blocks)) * block_bytes, freed_bytes=freed * block_bytes
        )
        list(write_dumps(observation, tmp_path / folder, is_own=True))
        pieces = [read(path) for path in sorted(tmp_path.glob(f"{folder}/*/antenna_0.vdif"))]
        found = {}
        for start, _, samples in pieces:
            first = round(((start - Time("2024-01-05T14:00:00")) * 2.5 * units.MHz).to_value(1))
            found |= {first + at: samples[at] for at in np.flatnonzero(np.nan_to_num(samples)).tolist()}
        return len(pieces), found

    def dumped(first, end):
        samples = Observation(job).dump(0, first, end).astype(np.float32).view(np.complex64).ravel()
        return {blocks[first] * 262_144 + at: samples[at] for at in np.flatnonzero(samples).tolist()}

    assert len(blocks) > 2
    assert write("parts", 1) == write("parts", 1) == (1, dumped(0, 1))
    assert write("parts", 2) == (2, dumped(0, 2))
    (notes := min(tmp_path.glob("parts/*")) / "notes.txt").touch()
    assert write("parts") == (1, dumped(0, len(blocks)))
    assert notes.exists() and len(list(tmp_path.glob("parts/*"))) == 2
    assert write("rest", freed=len(blocks) - 1) == (1, dumped(len(blocks) - 1, len(blocks)))
