"""What a job's views draw from its saved output, and their alarms in the verdict."""

import json
import re
import struct
import subprocess
import uuid

import numpy as np
import pytest
from playwright.sync_api import expect

from verdicts import expect_verdict, metrics

BLOCK_BYTES = 1 << 19
ALWAYS = [[0, 1 << 40]]
NARROW = ["--sample-rate=640000", "--channels=64", "--integration=32"]


def figure(page, title):
    return page.locator(f'figure[aria-label="{title}"]')


def start_night(scene, page, gaps, *flags):
    network = json.loads(scene.run("observe", "--print", "--seconds=600", "--pace=1", *flags).stdout)
    for number, blocks in gaps.items():
        network["processes"][f"antenna_{number}"]["gaps"] = blocks
    (scene.directory / "night.json").write_text(json.dumps(network))
    scene.run("submit", "night.json")
    scene.start("worker", "--threads=2")
    page.goto(scene.watch())


def status(scene):
    return json.loads(scene.run("status", "observation", "--json").stdout)


def saved_shares(scene, sinks):
    """Of twelve antennas with 64 channels, in the last 96 blocks that these sinks had."""
    stations = {"weights_0": 10, "weights_1": 2}
    end = min(sinks[sink]["saved_bytes"] // (64 * antennas) for sink, antennas in stations.items())
    folder, shares = scene.directory / f"saved-{uuid.uuid4()}", []
    assert scene.run("export", "observation", folder, "--sink=weights_*", "--no-sync").returncode == 0
    for sink, antennas in stations.items():
        weights = np.fromfile(folder / f"{sink}.bin", np.uint8, end * antennas * 64)
        shares += list(weights.reshape(end, antennas, 64)[-96:, :, 1:].mean(axis=(0, 2)))
    return np.array(shares)


@pytest.mark.deployed
def test_the_share_with_weight_is_that_of_the_saved_weights(scene, page):
    start_night(scene, page, {11: ALWAYS}, "--antennas=12", *NARROW)
    scene.eventually(lambda: status(scene)["weight"])
    assert scene.run("set", "observation", "--flag=3").returncode == 0
    names = ["antenna 3", "antenna 11"]
    expect(page.locator('.tile[aria-label="Has weight"]')).to_contain_text("without: antenna 3, antenna 11")
    expect(figure(page, "Gaps")).to_contain_text("8.3% of blocks")
    assert sorted(re.findall(r'without_weight{.*input="(.*)"} 1', metrics(scene, page))) == sorted(names)

    def settled():
        found = status(scene)
        return (shares := saved_shares(scene, found["sinks"]))[3] == 0 and (found, shares)

    found, shares = scene.eventually(settled)
    assert found["weight"] == {"share": pytest.approx(shares.mean()), "without": names}
    assert 0.5 < float(re.search(r"kahn_job_weight_ratio{.*} (.*)", metrics(scene, page))[1]) < 11 / 12

    scene.run("cancel", "observation")
    expect(page.locator("#state")).to_have_text("cancelled")
    shares = saved_shares(scene, status(scene)["sinks"])
    note = f"{100 * shares.mean():.1f}% of the data has weight; without: antennas 3, 11"
    expect(figure(page, "Weights")).to_contain_text(note)
    expect(figure(page, "Weights").locator(".bad title")).to_have_text([f"{name}: 0 %" for name in names])
    good = [f"antenna {number}: {round(100 * share, 2):g} %" for number, share in enumerate(shares) if share]
    expect(figure(page, "Weights").locator("circle:not(.bad) title")).to_have_text(good)


def test_a_night_is_bad_data_while_all_of_it_is_flagged(scene, page):
    start_night(scene, page, {}, "--antennas=6", *NARROW)
    expect(page.locator('.tile[aria-label="Has weight"]')).to_contain_text("of the latest data")
    expect_verdict(scene, page, "observation", "healthy")
    assert scene.run("set", "observation", "--flag=0,1,2,3,4,5").returncode == 0
    reason = r"\b0.0% of the latest data has weight \(without: antenna 0, .*antenna 5\)$"
    expect_verdict(scene, page, "observation", "bad_data", reason)
    assert 'kahn_job_weight_ratio{kahn_job="observation"} 0.0\n' in metrics(scene, page)
    assert scene.run("set", "observation", "--unflag=0,1,2,3,4,5").returncode == 0
    expect_verdict(scene, page, "observation", "healthy")


def test_gaps_that_are_short_but_many_are_bad_data(scene, page):
    gaps = [[block * BLOCK_BYTES, (block + 18) * BLOCK_BYTES] for block in range(0, 6000, 20)]
    start_night(scene, page, dict.fromkeys(range(4), gaps), "--antennas=4", "--integration=20")
    expect_verdict(scene, page, "observation", "bad_data", r"\b\d\.\d% of the latest data has weight")


def test_antennas_that_send_zeros_are_named(scene, page):
    start_night(scene, page, dict.fromkeys([1, 2, 5, 7], ALWAYS), "--antennas=8")
    expect_verdict(scene, page, "observation", "bad_data", "only zeros .* from antennas 1, 2, 5, 7$")
    expect(figure(page, "Gaps")).to_contain_text("50.0% of blocks; dead: antennas 1, 2, 5, 7")
    expect(figure(page, "Gaps").locator(".bad title")).to_have_text([f"antenna {n}: 100 %" for n in "1257"])
    expect(figure(page, "Gains")).to_contain_text("unsolved: antennas 1, 2, 5, 7")


@pytest.mark.deployed
def test_the_figures_agree_with_the_saved_bytes(scene, page):
    assert scene.run("observe", "--antennas=12", "--seconds=12", "--workers=2", "--threads=2").returncode == 0
    scene.run("export", "observation", "saved", "--sink=candidates,rfi_log", "--no-sync")
    candidates = struct.iter_unpack("<dffIIHHHH", (scene.directory / "saved/candidates.bin").read_bytes())
    pulses = [f"{c[0]:.3f} s{c[6]}{c[1]:.0f}{c[2]:.1f}" for c in candidates if c[8]]
    events = struct.iter_unpack("<HHIHHI", (scene.directory / "saved/rfi_log.bin").read_bytes())
    spells = [(blocks * 256, flagged) for _, _, _, blocks, sort, flagged in events if sort in (0, 1)]
    whole, flagged = map(sum, zip(*spells, strict=True))
    assert pulses and flagged

    page.goto(scene.watch())
    expect(figure(page, "Pulses").locator("tr:has(td)")).to_have_text(pulses[::-1])
    expect(figure(page, "Flags")).to_contain_text(f"{100 * flagged / whole:.1f}% of the data is flagged")
    expect(figure(page, "Gains").locator("circle")).to_have_count(12)
    page.get_by_label("What the figures show").select_option("beam 1")
    expect(figure(page, "Spectrum of beam 1").locator("path")).to_have_attribute("d", re.compile("L255 "))
    colours = "c => new Set(new Uint32Array(c.getContext('2d').getImageData(0, 0, 99, 64).data.buffer)).size"
    assert figure(page, "Waterfall of beam 1").locator("canvas").evaluate(colours) > 10


def test_any_stage_can_show_figures_and_raise_an_alarm(scene, page):
    processes = {"lines": {"kind": "live", "size": 8}, "kahn_view": {"kind": "sink"}}
    scene.submit("own", processes, [("lines", "kahn_view")])
    feeder = scene.start("feed", "own", "lines", stdin=subprocess.PIPE, text=True, bufsize=1)
    scene.worker()
    page.goto(scene.watch())

    def write(line):
        print(line.ljust(len(line) | 7), file=feeder.stdin)

    def say(cell, alarms):
        table = {"title": "<i>Top</i>", "chart": "table", "headings": ["Path"], "rows": [[cell]] * 300}
        write(json.dumps({"figures": [table], "alarms": alarms}))

    say("<b>/a</b>", ["too hot"])
    expect(figure(page, "<i>Top</i>").locator("td").first).to_have_text("<b>/a</b>")
    expect(page.locator("#alerts")).to_contain_text("too hot")
    write("not JSON")
    expect(page.locator("#figure-troubles")).to_contain_text("`kahn_view`: its last line cannot be shown")
    say("/b", [])
    expect(figure(page, "<i>Top</i>").locator("td").first).to_have_text("/b")
    expect(page.locator("#alerts")).not_to_contain_text("too hot")
