"""What a job's views draw from its saved output, and their alarms in the verdict."""

import json
import re
import struct
import subprocess

import pytest
from playwright.sync_api import expect

from verdicts import expect_verdict


def figure(page, title):
    return page.locator(f'figure[aria-label="{title}"]')


def test_antennas_that_send_zeros_are_named(scene, page):
    network = json.loads(scene.run("observe", "--print", "--antennas=8", "--seconds=600", "--pace=1").stdout)
    for number in 1, 2, 5, 7:
        network["processes"][f"antenna_{number}"]["gaps"] = [[0, 1 << 40]]
    (scene.directory / "night.json").write_text(json.dumps(network))
    scene.run("submit", "night.json")
    scene.start("worker", "--threads=2")
    page.goto(scene.watch())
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
