"""What the page says while a live night loses samples."""

import json
import re
import time

import pytest
from playwright.sync_api import expect

from verdicts import expect_verdict

RATE = 640_000


def start_night(scene, spares=0):
    """The antennas Hill and Vale, whose stations are 1 and 2. Returns their listeners, and what starts a sender."""
    addresses = [f"127.0.0.1:{scene.free_port()}" for _ in range(3 + spares)]
    workers = {
        address: scene.start("worker", f"--listen={address}", f"--disk=disk{number}", "--disk-size=1GiB")
        for number, address in enumerate(addresses)
    }
    scene.eventually(lambda: all(address in scene.run("workers").stdout for address in addresses))
    listeners = json.dumps(addresses[:3])
    antennas = ", ".join(
        f'{{ name = "{name}", position = [{9 * station}, 0, 0], input = {{ kind = "live", station = {station}, '
        f'sender = "127.0.0.1", listeners = {listeners} }} }}'
        for station, name in [(1, "Hill"), (2, "Vale")]
    )
    site = f"centre_frequency = 150e6\nsample_rate = {RATE}\nlatitude = 0\nlongitude = 0\n"
    (scene.directory / "array.toml").write_text(
        f"{site}beams = [{{ ra = 0, dec = 0 }}]\nantennas = [{antennas}]"
    )
    scene.eventually(lambda: scene.run("map", "--array=array.toml", f"--spares={spares}").returncode == 0)

    def send(station, *flags):
        to = f"--to={','.join(addresses[:3])}"
        return scene.start(
            "antenna-sim", to, f"--stations={station}", f"--sample-rate={RATE}", "--seconds=600", *flags
        )

    return [workers[address] for address in addresses[:3]], send


def submit(scene, page):
    done = scene.run("observe", "--array=array.toml", "--channels=64", "--seconds=600", "--submit")
    assert done.returncode == 0, done.stderr
    page.goto(scene.watch())


@pytest.mark.deployed
def test_a_night_with_no_listener_left_has_no_input(scene, page):
    listeners, send = start_night(scene, spares=3)
    send(1), send(2)
    submit(scene, page)
    expect(page.locator('.tile[aria-label="Input"] strong')).to_contain_text("MB/s")
    for listener in listeners:
        listener.kill()
    unheard = "no listener answers for antenna Hill, antenna Vale"
    expect_verdict(scene, page, "observation", "losing_input", unheard)
    scene.eventually(lambda: "waits for the holders" in scene.run("status", "observation").stdout)
    expect_verdict(scene, page, "observation", "losing_input", unheard + ".*waits for the holders")
    expect(page.locator('.tile[aria-label="Input"] strong')).to_have_text("no input")


def test_losses_go_by_the_antennas_names_and_are_dated_and_summed(scene, page):
    _, send = start_night(scene)
    # One frame in 27 misses all three listeners.
    hill, vale = send(1, "--loss=0.33"), send(2, "--loss=0.33")
    submit(scene, page)

    def gaps():
        events = map(json.loads, scene.run("events", "observation", "--json").stdout.splitlines())
        return [event for event in events if event["event"] == "gap"]

    expect_verdict(scene, page, "observation", "losing_input", r"antenna Hill loses \d")
    scene.eventually(lambda: any("antenna_1" in gap["sources"] for gap in gaps()))
    vale.kill()
    expect_verdict(scene, page, "observation", "losing_input", "antenna Vale is silent, antenna Hill loses")

    def is_dated_by_its_silence():
        start = json.loads(scene.run("status", "observation", "--json").stdout)["antennas_start"]
        ranges = sorted(it for gap in gaps() for it in gap.get("ranges", {}).get("antenna_1", []))
        begins = [low for low, _ in ranges if all(low != high for _, high in ranges)]
        since = time.strftime("%H:%M:%S", time.localtime(start + begins[-1] // (2 * RATE)))
        row = page.locator("#losses tr").nth(1).inner_text()
        return begins[-1] - begins[0] > 2 * RATE and re.match(f"antenna Vale\\s+silent.*{since}$", row)

    scene.eventually(is_dated_by_its_silence)
    hill.kill()
    assert scene.run("stop", "observation").returncode == 0
    expect(page.locator("#verdict")).to_have_text("finished")

    def is_summed():
        rows = page.locator("#episodes li:has(.gap)", has_text="antenna_*")
        rows.first.click()
        lost = sum(gap["gap_bytes"] for gap in gaps()) / 2**20
        return f"{lost:.{int(lost < 9.95)}f} MiB lost" in page.locator("#waits").inner_text()

    assert len(gaps()) > 1
    scene.eventually(is_summed)
