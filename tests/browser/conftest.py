"""A store with its processes, and a browser. Set SCREENSHOTS to a directory to keep a picture of each test."""

import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

REPOSITORY = Path(__file__).resolve().parents[2]
KAHN = Path(os.environ.get("KAHN", REPOSITORY / "target/release/kahn")).resolve()
PATIENCE_SECONDS = 60
OFFLINE = [
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]

expect.set_options(timeout=PATIENCE_SECONDS * 1000)


class Scene:
    examples = REPOSITORY / "examples"

    def __init__(self, directory):
        self.directory = directory
        self.children = []
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("KAHN_")}

    def run(self, *words):
        return subprocess.run(
            [KAHN, *words],
            cwd=self.directory,
            check=False,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=120,
        )

    def start(self, *words, program=KAHN, **options):
        log = self.directory / f"{len(self.children)}.log"
        with log.open("w") as file:
            child = subprocess.Popen(
                [program, *words],
                cwd=self.directory,
                env=self.environment,
                stdout=file,
                stderr=file,
                **options,
            )
        child.log = log
        self.children.append(child)
        return child

    def worker(self, *words):
        return self.start("worker", "--threads=1", "--memory=256MiB", *words)

    def submit(self, name, processes, channels, *words, **settings):
        channels = [{"from": writer, "to": reader} for writer, reader in channels]
        network = {"name": name, "processes": processes, "channels": channels, **settings}
        (self.directory / "network.json").write_text(json.dumps(network))
        result = self.run("submit", "network.json", *words)
        assert result.returncode == 0, result.stderr

    def address(self, child):
        return self.eventually(lambda: re.search(r"watch at (\S+)\n", child.log.read_text()))[1]

    def watch(self, *words):
        return self.address(self.start("watch", "--http=0", *words))

    def feed(self, job, source):
        """Feeds a live source at about 1 MB/s."""
        producer = "while head -c 100000 /dev/zero; do sleep 0.1; done"
        feeder = self.start("feed", job, source, stdin=subprocess.PIPE)
        self.children.append(subprocess.Popen(["sh", "-c", producer], stdout=feeder.stdin))

    @staticmethod
    def eventually(look):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not (found := look()):
            assert time.monotonic() < deadline, "gave up waiting"
            time.sleep(0.1)
        return found


@pytest.fixture
def scene(tmp_path):
    scene = Scene(tmp_path)
    yield scene
    for child in scene.children:
        child.kill()
        child.wait()


@pytest.fixture(scope="module")
def browser():
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "install chromium, or set CHROMIUM to a browser of its family"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium, args=OFFLINE)


@pytest.fixture
def page(scene, browser, request):
    """Fails the test if a script throws, or breaks the page's security policy."""
    page, errors = browser.new_page(viewport={"width": 1440, "height": 900}), []
    page.set_default_timeout(PATIENCE_SECONDS * 1000)
    page.on("pageerror", errors.append)
    page.on(
        "console",
        lambda note: note.type == "error" and "Failed to load" not in note.text and errors.append(note.text),
    )
    yield page
    if directory := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=Path(directory) / f"{request.node.name}.png", full_page=True)
    page.close()
    assert not errors
