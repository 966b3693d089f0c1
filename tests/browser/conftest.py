"""A store with its processes, and a browser. Set SCREENSHOTS to a directory to keep a picture of each test.

Tests marked `deployed` run a second time on S3 with etcd, behind a TLS proxy. With DEPLOYED=all, every test of the page does.
"""

import json
import os
import re
import shutil
import socket
import subprocess
import time
import uuid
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

TOKEN = "a-token-of-enough-letters"

expect.set_options(timeout=PATIENCE_SECONDS * 1000)


def pytest_configure(config):
    config.addinivalue_line("markers", "deployed: also runs on S3 with etcd, behind a TLS proxy")


def pytest_generate_tests(metafunc):
    is_asked = os.environ.get("DEPLOYED") == "all" and "page" in metafunc.fixturenames
    if is_asked or metafunc.definition.get_closest_marker("deployed"):
        metafunc.parametrize("scene", [Scene, DeployedScene], ids=["local", "deployed"], indirect=True)


class Scene:
    examples = REPOSITORY / "examples"
    token = None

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
    def free_port():
        with socket.create_server(("127.0.0.1", 0)) as probe:
            return probe.getsockname()[1]

    @staticmethod
    def eventually(look):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not (found := look()):
            assert time.monotonic() < deadline, "gave up waiting"
            time.sleep(0.1)
        return found


class DeployedScene(Scene):
    """Its servers need a token, and are reached through nginx, set up as docs/watching.md says."""

    token = TOKEN

    def __init__(self, directory):
        super().__init__(directory)
        if "KAHN_TEST_S3" not in os.environ:
            pytest.skip("it needs the servers of .ci/services")
        (directory / "token").write_text(TOKEN)
        store = f"{os.environ['KAHN_TEST_S3']}/browser-{uuid.uuid4()}"
        self.environment |= {"KAHN_STORE": store, "KAHN_TOKEN_FILE": "token"}
        assert self.run("init", "--etcd", os.environ["KAHN_TEST_ETCD"]).returncode == 0
        make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=page"
        files = ["-keyout", "page.key", "-out", "page.pem"]
        subprocess.run([*make.split(), *files], cwd=directory, check=True, capture_output=True)

    def address(self, child):
        port, settings = self.free_port(), self.directory / f"nginx-{len(self.children)}.conf"
        server = re.search("```nginx\n(.*?)```", (REPOSITORY / "docs/watching.md").read_text(), re.DOTALL)[1]
        server = server.replace("443", f"127.0.0.1:{port}").replace("/etc/kahn", str(self.directory))
        server = server.replace("http://127.0.0.1:7700/", super().address(child))
        rest = "daemon off; master_process off; pid nginx.pid; events {}"
        settings.write_text(f"{rest} http {{ access_log off; {server} }}")
        nginx = shutil.which("nginx") or "/usr/sbin/nginx"
        self.start("-p", self.directory, "-c", settings, "-e", "stderr", program=nginx)

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        self.eventually(listens)
        return f"https://127.0.0.1:{port}/kahn/"


@pytest.fixture
def scene(tmp_path, request):
    scene = getattr(request, "param", Scene)(tmp_path)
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
    page, errors = browser.new_page(viewport={"width": 1440, "height": 900}, ignore_https_errors=True), []
    if scene.token:
        page.add_init_script(f"sessionStorage.token ??= '{scene.token}'")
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
