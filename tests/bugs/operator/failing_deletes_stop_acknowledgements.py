"""S3 answers deletes with 503, and takes all else. Right: `feed --acks` goes on acknowledging what is durable, as it does with no fault."""

import select

from _operators import *


def trial(is_failing):
    with Site() as site:
        store, etcd, has_begun = "s3://kahn/store", Etcd(site).start(), False

        def rule(method, path):
            is_delete = method == "DELETE" or (method == "POST" and "delete" in path)
            return (503, "SlowDown") if is_delete and has_begun and is_failing else None

        site.env["AWS_ENDPOINT_URL"] = S3Proxy(Minio(site).start(), rule).url
        site.kahn(store, "init", "--etcd", etcd.url)
        processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network("night", processes, [("sky", "out")]))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        feeder = site.start(KAHN, "feed", "--store", store, "night", "sky", "--acks", **pipes)
        feeder.stdout.readline()
        has_begun = True
        feeder.stdin.write(bytes(8))
        ack = feeder.stdout.readline() if select.select([feeder.stdout], [], [], 30)[0] else None
        durable = site.status(store, "night")["live_sources"]["sky"]["durable"]
        print(
            f"failing: {is_failing}; {durable} bytes are durable; acknowledged: {ack}; {feeder.log.read_text()[:250]}"
        )
        return ack == b"8\n"


if not trial(False):
    print("the control fails")
    sys.exit(2)
verdict(not trial(True) and "durable input is not acknowledged", "it was acknowledged")
