"""Each acknowledgement to a feeder leaves a deleted mark, which a bucket that keeps versions must pass in every listing.
Right: `init` warns of the versions, no listing passes more than a hundred old marks, and those are still deleted."""

from _operators import *

STORE, TOKENS = "s3://kahn/array", 130

with Site() as site:
    etcd, minio, starts = Etcd(site).start(), Minio(site).start(), []

    def note_listing(_, path):
        query = urllib.parse.parse_qs(urllib.parse.urlsplit(path).query)
        if query.get("prefix") == ["array/marks/"]:
            starts.append(
                int(query.get("start-after", [""])[0].removeprefix("array/marks/")[:20].ljust(20, "0"))
            )

    site.env["AWS_ENDPOINT_URL"] = S3Proxy(minio, note_listing).url
    assert "versions" not in site.kahn(STORE, "init", "--etcd", etcd.url).said
    enabled = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    assert minio.call("PUT", "", {"versioning": ""}, enabled)[0] == 200
    has_warned = "versions" in site.kahn(STORE, "init").said
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.kahn(STORE, "submit", site.network("night", processes, [("sky", "out")]))
    words = KAHN, "feed", "--store", STORE, "night", "sky", "--acks"
    feeder = site.start(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    for count in range(1, TOKENS + 1):
        feeder.stdin.write(bytes(8))
        while int(feeder.stdout.readline()) < 8 * count:
            pass
    starts.clear()
    feeder.stdin.close()
    assert feeder.wait(60) == 0
    site.status(STORE, "night")
    marks = [int(key.removeprefix("array/marks/")[:20]) for key in minio.keys("array/marks/")]
    assert max(marks) >= TOKENS and len(marks) < 10, marks
    passed = max(marks) - min(starts)
    wrong = passed > 100 and f"a listing passed {passed} marks"
verdict(wrong or not has_warned and "`init` did not warn", "listings began near the newest mark")
