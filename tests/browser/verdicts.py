"""Seeing one verdict in all four places."""

import json
import re

from playwright.sync_api import expect


def metrics(scene, page):
    headers = {"Authorization": f"Bearer {scene.token}"} if scene.token else {}
    return page.request.get(page.url + "metrics", headers=headers).text()


def expect_verdict(scene, page, job, health, reason="^$"):
    words = health.replace("_", " ")
    expect(page.locator("#verdict")).to_have_text(words)
    expect(page).to_have_title(f"{words} · {job} · kahn")
    expect(page.locator("#alerts")).to_contain_text(re.compile(reason))

    def is_in_status():
        verdict = json.loads(scene.run("status", job, "--json").stdout)["verdict"]
        return verdict["health"] == health and re.search(reason, "; ".join(verdict["reasons"]))

    scene.eventually(is_in_status)
    scene.eventually(lambda: f"verdict  {words}" in scene.run("status", job).stdout)
    series = f'kahn_job_verdict{{kahn_job="{job}",verdict="{health}"}} 1'
    scene.eventually(lambda: series in metrics(scene, page))
