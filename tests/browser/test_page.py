"""The web page in a real browser, against real workers."""

import itertools
import re
import signal

import pytest
from playwright.sync_api import expect

from verdicts import metrics

TOKEN = "a-token-of-enough-letters"
SOME_RATE = re.compile(r"[1-9][\d.]* [kMG]?B/s")


def tile(page, label):
    return page.locator(f'.tile[aria-label="{label}"]')


def stage(page, name):
    return page.locator(".stage").filter(has=page.get_by_text(name, exact=True).and_(page.locator(".name")))


@pytest.mark.deployed
def test_an_observation_and_its_recovery(scene, page):
    network = scene.run(
        "observe", "--print", "--antennas=4", "--seconds=600", "--pace=0.2", "--centre-frequency=408e6"
    ).stdout
    (scene.directory / "night.json").write_text(network)
    scene.run("submit", "night.json", "--workers=3")
    size = ["--threads=1", "--memory=1GiB"]
    workers = [scene.start("worker", *size, "--http=0"), *(scene.start("worker", *size) for _ in range(2))]
    requests = []
    page.on("request", lambda request: requests.append(request))
    address = scene.address(workers[0])
    page.goto(address)

    expect(page.locator("#state")).to_have_text("running")
    expect(stage(page, "antenna_*")).to_contain_text("×4")
    expect(stage(page, "antenna_*")).to_contain_text(SOME_RATE)
    expect(tile(page, "Input")).to_contain_text("2.5 MS/s at 408 MHz, upper sideband")
    expect(tile(page, "Lag")).to_contain_text("from sample to saved")
    expect(page.locator("#worker-map i")).to_have_count(3)
    expect(page.locator("#worker-table tr").last).to_contain_text(re.compile(r"MiB\d+ MiB\d+%"))
    boxes = [frame.bounding_box() for frame in page.locator(".stage .frame").all()]
    assert 10 < len(boxes) < 50
    assert page.locator("#graph").evaluate("graph => graph.scrollWidth === graph.clientWidth")
    for one, other in itertools.combinations(boxes, 2):
        assert abs(one["x"] - other["x"]) >= one["width"] or abs(one["y"] - other["y"]) >= one["height"]

    workers[2].kill()
    expect(page.locator("#episodes .recovery")).to_have_count(1)
    expect(page.locator("#episodes li:has(.recovery)")).to_contain_text(re.compile(r"127.0.0.1:\d+"))
    expect(page.locator("#worker-map i")).to_have_count(2)
    expect(page.locator("#timeline rect.recovery")).to_have_count(1)
    # `instrument` is stopped, as its sink has ended. That must not look like a deadlock.
    expect(stage(page, "antenna_*")).to_contain_text(SOME_RATE)
    expect(page.locator("#alerts")).not_to_contain_text("deadlock")
    assert all(request.method == "GET" and request.url.startswith(address) for request in requests)


def test_a_deadlock_is_drawn_with_no_worker_up(scene, page):
    assert scene.run("run", scene.examples / "deadlock.toml", "--workers=2").returncode == 3
    page.goto(scene.watch())
    expect(page.locator("#state")).to_have_text("deadlocked")
    expect(page.locator(".cycle .arrow")).to_have_count(2)
    assert sorted(page.locator(".cycle .hop text").all_text_contents()) == ["pairs", "split"]
    assert sorted(page.locator(".stage.marked .name").all_text_contents()) == ["pairs", "split"]
    expect(page.locator(".chain")).to_contain_text("of split.0->pairs.0")


def test_a_long_cycle_is_abridged(scene, page):
    names = ["split", *(f"step{index}" for index in range(300))]
    processes = {name: {"kind": "add"} for name in names} | {
        "split": {"kind": "fork"},
        "out": {"kind": "sink"},
    }
    scene.submit("ring", processes, [*zip(names, [*names[1:], "split"], strict=True), ("split.1", "out")])
    scene.worker()
    page.goto(scene.watch())
    expect(page.locator(".cycle")).to_contain_text("301 processes")
    expect(page.locator(".cycle .skipped text")).to_have_text("298 more")


def test_a_deadlock_of_one_part_is_shown_while_the_rest_runs(scene, page):
    processes = {"clock": {"kind": "count", "rate": 10}, "split": {"kind": "fork"}}
    processes |= {"times": {"kind": "sink"}, "starved": {"kind": "sink"}}
    scene.submit("part", processes, [("clock", "times"), ("split.0", "split"), ("split.1", "starved")])
    worker = scene.worker()
    page.goto(scene.watch())
    expect(page.locator("#alerts")).to_contain_text("stalled: a deadlock has stopped 1 of 2 sinks")
    expect(page.locator(".cycle .hop text")).to_have_text(["split"])
    expect(page.locator("#state")).to_have_text("running")

    worker.send_signal(signal.SIGSTOP)
    expect(page.locator("#alerts")).to_contain_text(re.compile("no counters|no worker is up"))


def test_a_lack_of_memory_shows_the_queue_that_cannot_grow(scene, page):
    processes = {"numbers": {"kind": "count", "size": 65536}, "late": {"kind": "slice", "skip": 10**9}}
    processes |= {"split": {"kind": "fork"}, "join": {"kind": "zip"}, "out": {"kind": "sink"}}
    channels = [("numbers", "split"), ("split.0", "join.0"), ("split.1", "late"), ("late", "join.1")]
    scene.submit("greedy", processes, [*channels, ("join", "out")])
    worker = scene.worker()
    page.goto(scene.watch())
    expect(page.locator("#state")).to_have_text("out of memory")
    expect(page.locator(".cycle .hop.full text")).to_have_text("split")
    expect(page.locator(".chain")).to_contain_text("waits for room in split.0->join.0, which is full with")
    expect(page.locator("#waits-body")).to_contain_text(re.compile(r"such as --memory [3-9]\d\dMiB"))
    held = re.search(r"queues hold ([\d.]+) MiB", page.locator("#waits-body").inner_text())[1]
    figures = re.search(r"(\d+) MiB\s+in queues of (\d+) MiB", tile(page, "Queued").inner_text())
    assert [int(figure) for figure in figures.groups()] == pytest.approx([float(held)] * 2, rel=0.2)

    # Submitted again, it waits for a worker, and the old cycle is no longer what stops it.
    worker.kill()
    scene.submit("greedy", processes, [*channels, ("join", "out")])
    expect(page.locator("#waits")).to_be_hidden()


def test_a_growth_shows_the_deadlock_that_it_broke(scene, page):
    assert scene.run("run", scene.examples / "uneven.toml", "--workers=2").returncode == 0
    page.goto(scene.watch())
    expect(page.locator("#verdict")).to_have_text("finished")
    page.locator("#episodes li").last.click()
    expect(page.locator("#waits-title")).to_contain_text("Deadlock broken")
    expect(page.locator(".cycle .arrow.full")).to_have_count(1)
    largest = re.search(r" to ([\d.]+ \w*B)", page.locator("#episodes li").last.inner_text())[1]
    expect(page.locator("#waits-body td").nth(2)).to_have_text(largest)


def test_many_stalls_are_one_line_and_a_process_says_what_it_waits_on(scene, page):
    sinks = [f"out_{index}" for index in range(200)]
    processes = {"slow": {"kind": "count", "rate": 0.001}, "split": {"kind": "fork"}}
    channels = [("slow", "split"), *((f"split.{port}", sink) for port, sink in enumerate(sinks))]
    scene.submit("quiet", processes | {sink: {"kind": "sink"} for sink in sinks}, channels)
    scene.worker()
    page.goto(scene.watch())
    expect(page.locator("#episodes li")).to_have_text(
        [re.compile(r"stall ×\d+the source `slow` has sent no whole token")]
    )

    stage(page, "out_*").click()
    expect(page.locator("#stage-facts")).to_contain_text("200 waiting for input")
    page.get_by_label("Process").fill("<b>out_7</b>")
    page.keyboard.press("Enter")
    expect(page.locator("#waits-body")).to_contain_text("no process `<b>out_7</b>`")
    page.get_by_label("Process").fill("out_7")
    page.keyboard.press("Enter")
    expect(page.locator(".chain b")).to_have_text(["out_7", "split"])


def test_live_input_shows_its_lag(scene, page):
    scene.submit("live", {"dish": {"kind": "live", "size": 1000}, "out": {"kind": "sink"}}, [("dish", "out")])
    scene.feed("live", "dish")
    page.goto(scene.watch())
    expect(page.locator("#alerts")).to_contain_text("no worker is up")
    expect(tile(page, "Disk left")).to_contain_text("no antennas")
    expect(tile(page, "Lag")).to_contain_text(re.compile(r"\d s.* MiB unread"))
    scene.worker()
    expect(tile(page, "Saved").locator("strong")).to_contain_text("MiB")


def test_the_time_that_the_disks_would_last_is_shown(scene, page):
    workers = [scene.worker(f"--disk={name}", "--disk-size=200MiB") for name in "abc"]
    scene.eventually(lambda: scene.run("map", "--antennas=1", "--senders=127.0.0.1").returncode == 0)
    listeners = re.search(r"\S+,\S+,\S+", scene.run("map").stdout)[0]
    scene.start("antenna-sim", f"--to={listeners}", "--stations=0", "--seconds=60")
    scene.submit("live", {"dish": {"kind": "live", "size": 1000}, "out": {"kind": "sink"}}, [("dish", "out")])
    page.goto(scene.watch())
    expect(tile(page, "Disk left")).to_contain_text(re.compile(r"3\d s.*3 of 3 up"))
    assert "kahn_disk_left_seconds 3" in metrics(scene, page)

    for worker in workers[1:]:
        worker.kill()
    trouble = re.compile(r"journal don't answer: 127.0.0.1:\d+, 127.0.0.1:\d+; the others still take input")
    expect(page.locator("#alerts")).to_contain_text(trouble)
    assert trouble.search(scene.run("status", "live").stdout)
    expect(tile(page, "Disk left")).to_contain_text(re.compile(r"left[1-3]?\d s.*1 of 3 up"))


@pytest.mark.deployed
def test_the_token_is_asked_for(scene, page):
    page.add_init_script("sessionStorage.seen ??= delete sessionStorage.token")
    (scene.directory / "token").write_text(TOKEN + "\n")
    scene.run("submit", scene.examples / "uneven.toml")
    page.goto(scene.watch("--token-file=token"))
    for wrong in ["not-the-token", "jeton-erroné-€"]:
        page.get_by_label("Token").fill(wrong)
        page.keyboard.press("Enter")
        expect(page.locator("#alerts")).to_have_text("That is not the token.")
    page.get_by_label("Token").fill(TOKEN)
    page.keyboard.press("Enter")
    expect(page.locator("#verdict")).to_have_text("waiting")
    page.reload()
    expect(page.locator("#verdict")).to_have_text("waiting")
    assert TOKEN not in page.url and not page.context.cookies()


def test_jobs_can_be_switched_and_their_names_stay_text(scene, page):
    for name in ["first", "nuit-étoilée"]:
        scene.submit(name, {"numbers": {"kind": "count"}, "out": {"kind": "sink"}}, [("numbers", "out")])
    page.goto(scene.watch() + "?job=<img src=x>")
    expect(page.locator("#alerts")).to_contain_text("no job `<img src=x>`")
    page.locator("#job-name").click()
    page.get_by_role("button", name="nuit-étoilée").click()
    expect(page).to_have_title("waiting · nuit-étoilée · kahn")


def test_ctrl_c_ends_the_server_and_the_page_says_that_it_is_stale(scene, page):
    run = scene.start("observe", "--antennas=2", "--seconds=600", "--pace=0.05", "--workers=2", "--http=0")
    page.goto(scene.address(run))
    expect(page.locator("#state")).to_have_text("running")
    run.send_signal(signal.SIGINT)
    assert run.wait() == 130
    expect(page.locator("#alerts")).to_contain_text("What you see is from")


def test_a_thousand_workers_fit_and_the_full_one_comes_first(scene, page):
    """The answer is a real one, with its worker copied."""

    def multiply(route):
        view = route.fetch().json()
        for worker in view["cluster"]["workers"][:1]:
            copies = [worker | {"address": f"192.0.2.1:{port}", "is_leader": False} for port in range(1000)]
            copies[617]["room"] = 0
            view["cluster"]["workers"] = copies
        route.fulfill(json=view)

    scene.submit(
        "tick", {"clock": {"kind": "count", "rate": 10}, "out": {"kind": "sink"}}, [("clock", "out")]
    )
    page.route("**/api/view*", multiply)
    page.goto(scene.address(scene.worker("--http=0")))
    expect(page.locator("#worker-map i")).to_have_count(1000)
    expect(page.locator("#worker-map .full")).to_have_count(1)
    expect(page.locator("#worker-table td").first).to_have_text("192.0.2.1:617")
    assert page.locator("#worker-map").bounding_box()["height"] < 250
    page.unroute_all(behavior="ignoreErrors")
