"""One verdict on the page, in its title, in `kahn status` and in the metrics."""

import re
import signal
import subprocess

import pytest
from playwright.sync_api import expect

from verdicts import expect_verdict, metrics

SINK = {"out": {"kind": "sink"}}


def test_a_stall_lasts_from_when_input_stops_until_it_returns(scene, page):
    scene.submit("live", {"dish": {"kind": "live", "size": 1000}} | SINK, [("dish", "out")])
    feeder = scene.start("feed", "live", "dish", stdin=subprocess.PIPE)
    scene.worker()
    page.goto(scene.watch())
    expect_verdict(scene, page, "live", "waiting", "no input has come yet")

    producer = subprocess.Popen(
        ["sh", "-c", "while head -c 10000 /dev/zero; do sleep 0.1; done"], stdout=feeder.stdin
    )
    scene.children.append(producer)
    expect_verdict(scene, page, "live", "healthy")
    producer.send_signal(signal.SIGSTOP)
    expect_verdict(scene, page, "live", "stalled", r"for \d\d+ s, .*`dish` has sent no whole token$")
    producer.send_signal(signal.SIGCONT)
    expect_verdict(scene, page, "live", "healthy")


def test_a_job_that_cannot_keep_its_pace_is_told_what_limits_it(scene, page):
    processes = {
        "clock": {"kind": "count", "rate": 1e12},
        "few": {"kind": "filter", "modulus": 100000, "high": 1},
    }
    scene.submit("hasty", processes | SINK, [("clock", "few"), ("few", "out")])
    scene.worker()
    page.goto(scene.watch())
    expect_verdict(scene, page, "hasty", "falling_behind", r"\d+ s behind, limited by the .*`(clock|few)`")
    scene.eventually(lambda: re.search(r"\nslack +\d", scene.run("status", "hasty").stdout))
    scene.run("cancel", "hasty")
    expect_verdict(scene, page, "hasty", "stopped", "it was cancelled")


def test_a_backlog_that_shrinks_is_catching_up(scene, page):
    processes = {"dish": {"kind": "live", "size": 8}, "clock": {"kind": "count", "rate": 10}}
    processes |= {"join": {"kind": "zip"}} | SINK
    scene.submit("late", processes, [("dish", "join.0"), ("clock", "join.1"), ("join", "out")], capacity=8)
    (scene.directory / "backlog").write_bytes(bytes(8 * 100000))
    with (scene.directory / "backlog").open() as backlog:
        scene.start("feed", "late", "dish", stdin=backlog)
    scene.worker()
    page.goto(scene.watch())
    expect_verdict(scene, page, "late", "catching_up", r"\d+ s behind, and level in about \d+ s")


@pytest.mark.deployed
def test_gaps_are_shown_by_antenna_and_are_not_input(scene, page):
    processes, channels = {}, []
    for index in range(2):
        antenna, shrink, out = (f"{name}_{index}" for name in ["antenna", "shrink", "out"])
        processes[antenna] = {"kind": "live", "size": 8000}
        processes |= {shrink: {"kind": "map", "size": 8}, out: {"kind": "sink"}}
        channels += [(antenna, shrink), (shrink, out)]
    scene.submit("sky", processes, channels)
    scene.worker()
    listener = f"127.0.0.1:{scene.free_port()}"
    scene.start("capture", "sky", f"--listen={listener}", "--senders=127.0.0.1", "--stations=0-1")
    sender = scene.start("antenna-sim", f"--to={listener}", "--stations=0", "--seconds=600", "--loss=0.01")
    page.goto(scene.watch())
    expect_verdict(scene, page, "sky", "losing_input", r"`antenna_1` is silent, `antenna_0` loses \d")
    expect(page.locator("#losses tr").nth(1)).to_have_text(re.compile(r"antenna_1silent.*100%[\d:]{8}"))
    assert 'gap_bytes_total{kahn_job="sky",source="antenna_1"}' in metrics(scene, page)

    sender.kill()
    expect_verdict(scene, page, "sky", "losing_input", "no input: every source is silent")
    expect(page.locator('.tile[aria-label="Input"] strong')).to_have_text("no input")

    scene.run("stop", "sky")
    expect_verdict(scene, page, "sky", "finished")
    expect(page.locator("#losses-title")).to_have_text(re.compile(r"\d+% of the input is lost, at 2 of"))
    assert re.search(r"antenna_1 .* 100.00%", scene.run("status", "sky").stdout)


def test_a_machine_that_holds_the_others_up_is_named(scene, page):
    """Groups keep twenty busy chains on one worker, and an idle one on the other."""
    processes, channels = {}, []
    for index in range(21):
        clock, few, out = (f"{name}_{index}" for name in ["clock", "few", "out"])
        place = {"group": "busy" if index else "idle"}
        processes[clock] = {"kind": "count", "size": 65536, "rate": 1e9 if index else 1} | place
        processes[few] = {"kind": "filter", "modulus": 100000, "high": 1} | place
        processes[out] = {"kind": "sink"} | place
        channels += [(clock, few), (few, out)]
    scene.submit("lopsided", processes, channels, "--workers=2")
    scene.worker(), scene.worker()
    page.goto(scene.watch())
    expect_verdict(scene, page, "lopsided", "falling_behind", r"limited by the machine 127.0.0.1:\d+, which")


def test_a_night_that_has_not_started_is_not_stalled(scene, page):
    antenna = '{{ position = [{}, 0, 0], input = {{ kind = "live" }} }}'
    site = "centre_frequency = 150e6\nlatitude = 0\nlongitude = 0\nstart = 2027-01-05T14:00:00Z\nbeams = [{ ra = 0, dec = 0 }]"
    (scene.directory / "array.toml").write_text(
        f"{site}\nantennas = [{antenna.format(0)}, {antenna.format(9)}]"
    )
    scene.start("observe", "--array=array.toml", "--workers=1", "--threads=1")
    scene.eventually(lambda: '"stall":{' in scene.run("status", "observation", "--json").stdout)
    page.goto(scene.watch())
    expect_verdict(scene, page, "observation", "waiting", "no input has come yet")
    # One event says what the sinks wait for, however many they are.
    events = scene.run("events", "observation").stdout.splitlines()
    (stall,) = [line for line in events if not line.startswith(" ")]
    assert "stall: sink" in stall and "has sent no whole token" in stall

    # Once the night has begun, an antenna that has not is a stall.
    scene.feed("observation", "antenna_0")
    expect_verdict(scene, page, "observation", "stalled", "`antenna_1` has sent no whole token")


def test_holders_that_are_down_are_blamed_and_not_their_antenna(scene, page):
    workers = [scene.worker(f"--disk={name}", "--disk-size=1GiB") for name in "abc"]
    scene.eventually(lambda: scene.run("map", "--antennas=1", "--senders=127.0.0.1").returncode == 0)
    sky = ["observe", "--live", "--antennas=1", "--seconds=600"]
    scene.start(*sky, "--send=127.0.0.1")
    assert scene.run(*sky, "--submit").returncode == 0
    page.goto(scene.watch())
    expect(page.locator("#verdict")).to_have_text("healthy")
    workers[-1].kill()
    expect_verdict(scene, page, "observation", "stalled", "released no input, with 1 of its holders down")


def test_a_source_that_trickles_is_not_called_quiet(scene, page):
    scene.submit("live", {"dish": {"kind": "live", "size": 4096}} | SINK, [("dish", "out")])
    feeder = scene.start("feed", "live", "dish", stdin=subprocess.PIPE)
    producer = "head -c 4096 /dev/zero; while echo event; do sleep 0.5; done"
    scene.children.append(subprocess.Popen(["sh", "-c", producer], stdout=feeder.stdin))
    scene.worker()
    page.goto(scene.watch())
    expect_verdict(scene, page, "live", "stalled", r"`dish` has only \d+ of the 4096 bytes")
    assert "no whole token" not in scene.run("status", "live").stdout
    assert "`dish` has sent no whole token" in scene.run("events", "live").stdout


def test_a_disk_that_is_all_but_full_is_not_healthy(scene, page):
    for name in "abc":
        scene.worker(f"--disk={name}", "--disk-size=64MiB")
    scene.eventually(lambda: scene.run("map", "--antennas=1", "--senders=127.0.0.1").returncode == 0)
    sky = ["observe", "--live", "--antennas=1", "--seconds=600"]
    scene.start(*sky, "--send=127.0.0.1")
    assert scene.run(*sky, "--submit").returncode == 0
    page.goto(scene.watch())
    expect_verdict(scene, page, "observation", "losing_input", r"the fullest disk has room for \d+ s")


def test_a_station_whose_listeners_are_all_down_is_named(scene, page):
    addresses = [f"127.0.0.1:{scene.free_port()}" for _ in range(6)]
    workers = {
        address: scene.worker(f"--listen={address}", f"--disk=disk{number}", "--disk-size=200MiB")
        for number, address in enumerate(addresses)
    }
    scene.eventually(lambda: all(address in scene.run("workers").stdout for address in addresses))
    scene.eventually(lambda: scene.run("map", "--antennas=2", "--senders=127.0.0.1").returncode == 0)
    heard, lost = re.findall(r"\S+,\S+,\S+", scene.run("map").stdout)
    scene.start("antenna-sim", f"--to={heard}", "--stations=0", "--seconds=60")
    page.goto(scene.watch())
    for address in lost.split(","):
        workers[address].kill()
    expect(page.locator("#alerts")).to_contain_text(
        "no listener is left for station 1, whose input is being lost"
    )
