"""The page with many jobs, by keyboard, on a phone and on the next day."""

import os
import re
import signal
import time
from pathlib import Path

import pytest
from playwright.sync_api import expect

ENDLESS = ({"clock": {"kind": "count", "rate": 10}, "out": {"kind": "sink"}}, [("clock", "out")])


def open_deadlock(scene, page):
    assert scene.run("run", scene.examples / "deadlock.toml").returncode == 3
    page.goto(scene.watch())
    expect(page.locator(".cycle")).to_be_visible()


def test_the_page_stays_on_its_job_and_tells_of_another_that_fails(scene, page):
    scene.submit("night", *ENDLESS)
    page.goto(scene.watch())
    expect(page.locator("#job-name")).to_have_text("night")
    scene.run("submit", scene.examples / "deadlock.toml")
    expect(page.locator("#job-list li")).to_have_count(2)
    assert page.locator("#job-name").inner_text() == "night"
    scene.worker()
    expect(page.locator("#alerts")).to_contain_text("Another job has stopped: deadlock (deadlocked)")
    assert page.locator("#job-name").inner_text() == "night"


def test_long_names_are_searched_and_a_new_job_does_not_move_the_focus(scene, page):
    names = [f"survey-of-the-northern-galactic-plane-at-low-frequency-{field}" for field in range(60)]
    for name in names:
        scene.submit(name, *ENDLESS)
    page.goto(scene.watch())
    page.locator("#job-name").click()
    page.get_by_role("button", name=f"{names[1]} waiting").focus()
    scene.submit("a-newcomer", *ENDLESS)
    expect(page.locator("#job-list li")).to_have_count(61)
    page.keyboard.press("Enter")
    expect(page.locator("#job-name")).to_have_text(names[1])

    page.locator("#job-name").click()
    page.get_by_label("Find a job").fill("Galactic frequency-42")
    expect(page.locator("#job-list li")).to_have_text([f"{names[42]} waiting"])


def open_observation(scene, page):
    assert scene.run("observe", "--antennas=9", "--seconds=4", "--workers=2", "--threads=2").returncode == 0
    page.goto(scene.watch())
    expect(page.locator("figure")).to_have_count(7)


def test_tab_goes_through_the_whole_page(scene, page):
    open_observation(scene, page)
    page.locator("#job-name").press("Enter")
    page.locator(".stage").first.press("Enter")
    page.locator("#episodes li").first.press(" ")
    expect(page.locator("#waits")).to_be_visible()
    controls = page.locator("summary, input, select, button, [role=button]").filter(visible=True)
    assert controls.count() > 40
    controls.first.focus()
    for control in controls.all()[1:]:
        # A box that scrolls is a stop too.
        for _ in range(2):
            page.keyboard.press("Tab")
            if control.evaluate("control => control === document.activeElement"):
                break
        expect(control).to_be_focused(timeout=1000)
    # A redraw keeps the focus.
    updated = page.locator("#updated").inner_text()
    expect(page.locator("#updated")).not_to_have_text(updated)
    expect(controls.last).to_be_focused()


@pytest.mark.parametrize("open_job", [open_deadlock, open_observation])
def test_a_phone_can_read_it(scene, page, open_job):
    page.set_viewport_size({"width": 390, "height": 800})
    open_job(scene, page)
    size = "text => parseFloat(getComputedStyle(text).fontSize) * text.getScreenCTM().a"
    assert min(page.locator("svg text").evaluate_all(f"texts => texts.map({size})")) >= 10
    assert page.evaluate("() => document.documentElement.scrollWidth") <= 390


def test_a_phone_starts_at_the_antennas_and_a_tap_names_one(scene, page):
    page.set_viewport_size({"width": 390, "height": 800})
    open_observation(scene, page)
    box = page.locator(".stage", has=page.get_by_text("antenna_*", exact=True)).bounding_box()
    assert 0 < box["x"] < 390 - box["width"]
    page.locator('figure[aria-label="Gaps"] circle[data-name="antenna 4"]').click()
    expect(page.locator('figure[aria-label="Gaps"] .tapped')).to_have_text("antenna 4: 0 %")


def test_enter_moves_to_a_panel_and_escape_comes_back(scene, page):
    open_deadlock(scene, page)
    for control, panel in [(".stage", "#stage"), ("#episodes li", "#waits")]:
        page.locator(control).first.press("Enter")
        expect(page.locator(panel)).to_be_focused()
        page.keyboard.press("Tab")
        expect(page.locator(f"{panel}-close")).to_be_focused()
        page.keyboard.press("Escape")
        expect(page.locator(panel)).to_be_hidden()
        expect(page.locator(control).first).to_be_focused()


def test_yesterdays_job_has_dates_and_a_time_zone(scene, page):
    page.clock.set_fixed_time(time.time() + 2 * 86400)
    open_deadlock(scene, page)
    expect(page.locator("#facts")).to_contain_text(re.compile(r"started \d+ \w+ 20\d\d, [\d:]{8} [A-Z]{3}"))
    expect(page.locator("#episodes time").first).to_have_text(re.compile(r"\d+ \w+, [\d:]{8}"))


def test_a_drain_is_a_move_and_no_recovery(scene, page):
    scene.submit("night", *ENDLESS, "--workers=2")
    scene.worker(), scene.worker()
    page.goto(scene.watch())
    expect(page.locator("#state")).to_have_text("running")
    expect(page.locator("#worker-table tr")).to_have_count(3)
    follower = page.locator("#worker-table td:first-child").filter(has_not_text="leads").inner_text()
    drain = scene.start("drain", follower)
    while drain.poll() is None:
        assert "verdict  stopped" not in scene.run("status", "night").stdout
    assert drain.returncode == 0
    expect(page.locator("#episodes .move").first).to_be_visible()


def test_a_job_that_is_submitted_again_has_that_in_its_timeline(scene, page):
    scene.submit("night", *ENDLESS)
    scene.worker()
    page.goto(scene.watch())
    expect(page.locator("#state")).to_have_text("running")
    scene.run("cancel", "night")
    expect(page.locator("#state")).to_have_text("cancelled")
    scene.submit("night", *ENDLESS)
    page.locator("#episodes .resume").first.click()
    expect(page.locator("#waits-title")).to_contain_text("Resumed")


def test_a_failure_and_the_resume_after_its_repair_are_in_the_timeline(scene, page):
    scene.run("observe", "--antennas=1", "--seconds=1", "--record=sky")
    recording, processes = scene.directory / "sky/antenna_0.vdif", {"out": {"kind": "sink"}}
    processes["dish"] = {"kind": "recording", "path": str(recording)}
    scene.submit("played", processes, [("dish", "out")])
    recording.rename(scene.directory / "mislaid")
    scene.worker("--allow-programs")
    page.goto(scene.watch())
    expect(page.locator("#state")).to_have_text("failed")
    (scene.directory / "mislaid").rename(recording)
    scene.submit("played", processes, [("dish", "out")])
    expect(page.locator("#verdict")).to_have_text("finished")
    expect(page.locator("#episodes li:has(.failure)")).to_contain_text("antenna_0.vdif")
    expect(page.locator("#episodes .resume")).to_have_count(1)


@pytest.mark.deployed
def test_a_leader_that_is_lost_is_named(scene, page):
    scene.submit("night", *ENDLESS, "--workers=2")
    workers = {f"127.0.0.1:{scene.free_port()}": None for _ in range(2)}
    workers = {address: scene.worker(f"--listen={address}") for address in workers}
    page.goto(scene.watch())
    expect(page.locator("#state")).to_have_text("running")
    leader = page.locator("#worker-table td", has_text="leads").inner_text().split()[0]
    workers[leader].kill()
    expect(page.locator("#episodes")).to_contain_text(leader)


def test_run_shows_its_last_state_before_its_server_ends(scene, page):
    # `split` waits on itself, which stops the job once the clock has ended.
    processes = {"clock": {"kind": "live", "size": 8}, "split": {"kind": "fork"}}
    processes |= {"times": {"kind": "sink"}, "starved": {"kind": "sink"}}
    scene.submit("part", processes, [("clock", "times"), ("split.0", "split"), ("split.1", "starved")])
    run = scene.start("run", "network.json", "--workers=2", "--threads=1", "--http=0")
    page.goto(scene.address(run))
    expect(page.locator("#state")).to_have_text("running")
    # Until then `stop` is refused, since no source feeds that sink.
    scene.eventually(lambda: '"stuck":true' in scene.run("status", "part", "--json").stdout)
    assert scene.run("stop", "part").returncode == 3
    assert run.wait(60) == 3
    assert "to see it again: kahn watch --store" in run.log.read_text()
    expect(page.locator("#alerts")).to_contain_text("The server has ended")
    expect(page.locator("#state")).to_have_text("deadlocked")
    expect(page).to_have_title("stopped · part · kahn")
    expect(page.locator(".cycle .hop text")).to_have_text(["split"])
    expect(page.locator("body.stale")).to_have_count(0)


def test_the_server_of_a_worker_comes_back(scene, page):
    scene.submit("night", *ENDLESS)
    worker = scene.worker("--http=0")
    page.goto(scene.address(worker))
    expect(page.locator("#verdict")).to_have_text("healthy")
    (server,) = "".join(f.read_text() for f in Path(f"/proc/{worker.pid}/task").glob("*/children")).split()
    os.kill(int(server), signal.SIGKILL)
    scene.eventually(lambda: "the web server has ended (signal: 9" in worker.log.read_text())
    scene.run("cancel", "night")
    expect(page.locator("#state")).to_have_text("cancelled")


def test_a_worker_that_cannot_run_the_job_is_named(scene, page):
    scene.submit("night", *ENDLESS)
    scene.worker("--only-job=another")
    page.goto(scene.watch())
    trouble = re.compile(r"127.0.0.1:\d+ cannot run it: it was started for another job")
    expect(page.locator("#alerts")).to_contain_text(trouble)
    assert trouble.search(scene.run("status", "night").stdout)


def test_another_job_of_the_same_name_shows_its_own_cycle(scene, page):
    def submit(loop):
        processes = {loop: {"kind": "fork"}, "out": {"kind": "sink"}}
        scene.submit("night", processes, [(f"{loop}.0", loop), (f"{loop}.1", "out")])

    submit("first")
    scene.worker()
    page.goto(scene.watch())
    expect(page.locator(".cycle .hop text")).to_have_text(["first"])
    # The page must not see the moment with no job.
    page.context.set_offline(True)
    assert scene.run("rm", "night").returncode == 0
    submit("second")
    assert scene.run("wait", "night").returncode == 3
    page.context.set_offline(False)
    expect(page.locator(".cycle .hop text")).to_have_text(["second"])


def test_the_page_goes_on_to_the_next_night_unless_one_has_ended_early(scene, page):
    scene.submit("monday", *ENDLESS)
    scene.worker()
    page.goto(scene.watch())
    expect(page.locator("#state")).to_have_text("running")
    assert scene.run("stop", "monday").returncode == 0
    expect(page.locator("#verdict")).to_have_text("finished")
    scene.submit("tuesday", *ENDLESS)
    expect(page.locator("#job-name")).to_have_text("tuesday")
    scene.run("cancel", "tuesday")
    scene.submit("wednesday", *ENDLESS)
    expect(page.locator("#alerts")).to_contain_text("This job is over, but another is not: wednesday")
    assert page.locator("#job-name").inner_text() == "tuesday"


def test_the_page_fades_before_it_gives_up_on_a_frozen_server(scene, page):
    scene.submit("night", *ENDLESS)
    server = scene.start("watch", "--http=0")
    page.goto(scene.address(server))
    expect(page.locator("#verdict")).to_have_text("waiting")
    server.send_signal(signal.SIGSTOP)
    alerts = "() => document.body.matches('.stale') && [document.getElementById('alerts').innerText]"
    assert "doesn't answer" not in scene.eventually(lambda: page.evaluate(alerts))[0]
    server.send_signal(signal.SIGCONT)
    expect(page.locator("body.stale")).to_have_count(0)


def test_a_new_event_does_not_take_the_focus_from_another(scene, page):
    night = ENDLESS[0] | {"plus": {"kind": "add"}}, [("clock", "plus"), ("plus", "out")]
    scene.submit("night", *night)
    scene.worker()
    page.goto(scene.watch())
    expect(page.locator("#state")).to_have_text("running")
    scene.run("cancel", "night")
    scene.submit("night", *night)
    resume = page.locator("#episodes li:has(.resume)")
    resume.focus()
    assert scene.run("set", "night", "plus", "amount=2").returncode == 0
    expect(page.locator("#episodes .change")).to_be_visible()
    expect(resume).to_be_focused()
