"""The page with many jobs, by keyboard, on a phone and on the next day."""

import re
import time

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
    names = [f"survey-of-the-northern-galactic-plane-at-low-frequency-{field}" for field in "bcd"]
    for name in names:
        scene.submit(name, *ENDLESS)
    page.goto(scene.watch())
    page.locator("#job-name").click()
    page.get_by_role("button", name=names[1]).focus()
    scene.submit("a-newcomer", *ENDLESS)
    expect(page.locator("#job-list li")).to_have_count(4)
    page.keyboard.press("Enter")
    expect(page.locator("#job-name")).to_have_text(names[1])

    page.locator("#job-name").click()
    page.get_by_label("Find a job").fill("Galactic frequency-d")
    expect(page.locator("#job-list li")).to_have_text([f"{names[2]} waiting"])


def test_tab_reaches_every_stage_and_event(scene, page):
    open_deadlock(scene, page)
    buttons = page.locator("main [role=button]")
    buttons.first.focus()
    for button in buttons.all():
        for _ in range(10):
            if button.evaluate("button => button === document.activeElement"):
                break
            page.keyboard.press("Tab")
        expect(button).to_be_focused()


def test_a_phone_can_read_it(scene, page):
    page.set_viewport_size({"width": 390, "height": 800})
    open_deadlock(scene, page)
    size = "text => parseFloat(getComputedStyle(text).fontSize) * text.getScreenCTM().a"
    assert min(page.locator("svg text").evaluate_all(f"texts => texts.map({size})")) >= 10
    assert page.evaluate("() => document.documentElement.scrollWidth") <= 390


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
    assert scene.run("drain", follower).returncode == 0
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
