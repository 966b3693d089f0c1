"""A source is fed 8,000 bytes, and the job uses and frees them. They are fed again from byte 4,000, with that one byte changed.
Right: `feed` exits 2, as it does if the last byte is changed (the control)."""

from _leads_store import *

INPUT = numbers(0, 1000)

with Site() as site:
    site.kahn("submit", site.network({"src": {"kind": "live"}, "out": {"kind": "sink"}}, ["src>out"]))
    site.kahn("feed", "job", "src", "--keep-open", input=INPUT)
    site.worker()
    until(lambda: site.status()["live_sources"]["src"]["trimmed"] == len(INPUT), "the input is used")

    def feed(changed):
        again = bytearray(INPUT)
        again[changed] ^= 1
        return site.kahn(
            "feed", "job", "src", "--offset", 4000, "--keep-open", input=again[4000:], check=False
        )

    assert feed(7999).returncode == 2, "the control fails"
    verdict([feed(4000).returncode != 2 and "the changed byte was skipped as a repeat"], "it was refused")
