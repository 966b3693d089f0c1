"""The server as other programs see it, a real Prometheus among them."""

import http.client
import json
import re
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode, urlsplit

import pytest

TOKEN = "a-token-of-enough-letters"
DATA = ["/api/view", "/api/episode?job=uneven&id=0", "/api/why?job=uneven&process=out", "/metrics"]
DATA += ["/api/figures?job=uneven"]


def fetch(address, path, method="GET", **headers):
    connection = http.client.HTTPConnection(urlsplit(address).netloc, timeout=60)
    connection.request(method, path, headers=headers)
    response = connection.getresponse()
    return response.status, response.read().decode()


@pytest.fixture
def submitted(scene):
    scene.run("submit", scene.examples / "uneven.toml")
    (scene.directory / "token").write_text(TOKEN + "\n")
    return scene


def test_all_data_needs_the_token(submitted):
    address = submitted.watch("--token-file=token")
    assert [fetch(address, path)[0] for path in DATA] == [401] * len(DATA)
    assert fetch(address, "/api/view", Authorization=f"Bearer {TOKEN}", Host="observatory.test")[0] == 200


def test_without_a_token_only_this_machine_is_answered_and_only_gets(submitted):
    address = submitted.watch()
    assert [fetch(address, path, Host="rebound.test")[0] for path in DATA] == [403] * len(DATA)
    assert {fetch(address, path, method)[0] for path in DATA for method in ["POST", "PUT", "DELETE"]} == {405}


def test_another_user_of_the_machine_needs_a_token(submitted):
    def status_as_nobody(address):
        curl = ["curl", "--silent", "--noproxy", "*", "--output", "/dev/null", "--write-out", "%{http_code}"]
        request = [*curl, "--oauth2-bearer", TOKEN, address + "metrics"]
        return subprocess.check_output(request, user="nobody", cwd="/", text=True)

    address = submitted.watch()
    assert (status_as_nobody(address), fetch(address, "/metrics")[0]) == ("403", 200)
    assert status_as_nobody(submitted.watch("--token-file=token")) == "200"


def test_bad_settings_are_refused_before_anything_starts(submitted):
    (submitted.directory / "short").write_text("secret")
    taken = urlsplit(submitted.watch()).netloc
    for words, complaint in [
        ("watch --http=0.0.0.0:0", "needs a token"),
        ("worker --http=0.0.0.0:0", "needs a token"),
        ("observe --http=0.0.0.0:0", "needs a token"),
        ("watch --token-file=short", "at least 16"),
        ("watch --token-file=missing", "cannot read the token"),
        ("watch --token-file=/dev/zero", "too long"),
        ("watch --store=mistyped", "mistyped"),
        ("watch --http=99999", "HOST:PORT or PORT"),
        (f"worker --http={taken}", "in use"),
    ]:
        result = submitted.run(*words.split())
        assert result.returncode == 2 and complaint in result.stderr, (words, result.stderr)
    assert "observation" not in submitted.run("jobs").stdout


def test_viewers_share_their_looks_at_the_cluster(submitted):
    address = submitted.watch()
    with ThreadPoolExecutor(20) as viewers:
        answers = viewers.map(lambda _: json.loads(fetch(address, "/api/view")[1]), range(200))
    times = sorted({answer["cluster"]["time"] for answer in answers})
    assert len(times) <= 1 + (times[-1] - times[0]) / 0.99


def test_a_workers_server_takes_its_token_and_dies_with_it(submitted):
    worker = submitted.worker("--http=0", "--token-file=token")
    address = submitted.address(worker)
    assert fetch(address, "/metrics")[0] == 401
    worker.kill()

    def is_closed():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", urlsplit(address).port)) != 0

    submitted.eventually(is_closed)


def test_the_example_alerts_pass_their_tests(scene):
    subprocess.run(
        ["promtool", "test", "rules", "alerts_test.yml"], cwd=scene.examples / "prometheus", check=True
    )


def test_prometheus_finds_every_metric_that_the_alerts_use(scene):
    processes = {"dish": {"kind": "live", "size": 1000}, "copy": {"kind": "sink"}}
    channels = [("dish", "copy")]
    for index in range(3):
        processes[f"clock_{index}"] = {"kind": "count", "rate": 100, "size": 1000}
        processes[f"out_{index}"] = {"kind": "sink"}
        channels.append((f"clock_{index}", f"out_{index}"))
    scene.submit("night", processes, channels, "--workers=2")
    scene.feed("night", "dish")
    scene.worker(), scene.worker()
    (scene.directory / "token").write_text(TOKEN + "\n")
    target = urlsplit(scene.watch("--token-file=token")).netloc

    shutil.copytree(scene.examples / "prometheus", scene.directory, dirs_exist_ok=True)
    settings = scene.directory / "prometheus.yml"
    settings.write_text(settings.read_text().replace("127.0.0.1:7700", target).replace("15s", "1s"))
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0"]
    prometheus = scene.start(*flags, program="prometheus")
    scene.eventually(lambda: "ready to receive" in prometheus.log.read_text())
    address = "http://" + re.search(r'"Listening on".* address=(\S+)', prometheus.log.read_text())[1]

    def query(expression):
        answer = json.loads(fetch(address, "/api/v1/query?" + urlencode({"query": expression}))[1])
        return answer["data"]["result"]

    used = set(re.findall(r"kahn_\w+", (scene.directory / "alerts.yml").read_text())) - {
        "kahn_job",
        "kahn_disk_left_seconds",
        "kahn_job_weight_ratio",
    }
    scene.eventually(lambda: all(query(name) for name in used))
    assert len(query("kahn_worker_resident_bytes")) == 2
    assert query('kahn_stage_processes{kahn_job="night", stage="clock_*"} == 3')
    rate = 'rate(kahn_queue_written_bytes_total{from="clock_*", to="out_*"}[6s])'
    scene.eventually(lambda: query(f"{rate} > 250000 and {rate} < 350000"))
