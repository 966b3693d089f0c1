"""The release before runs examples/smooth with an `initial` token of 1.0 on its `f64` channel, written as that release asked: as bits.
The cluster is upgraded as docs/formats.md says. Right: the job goes on, and finishes with what the old release would have saved.
It builds two binaries."""

import struct

from _operators import Site, until, verdict
from _own_kinds import SOURCE, binaries

RELEASE, TOKENS = "82c55b8", 2000


def trial(site, store, old, new, first):
    processes = {"src": {"kind": "live"}, "mean": {"kind": "smooth", "weight": 0.5}, "out": {"kind": "sink"}}
    (bits,) = struct.unpack("<Q", struct.pack("<d", first))
    file = site.network("job", processes, [("src", "mean"), {"from": "mean", "to": "out", "initial": [bits]}])
    data, right = struct.pack(f"<{TOKENS}Q", *range(TOKENS)), [0.0]
    for value in range(TOKENS):
        right.append(right[-1] + 0.5 * (value - right[-1]))
    right = struct.pack(f"<{TOKENS + 1}d", first, *right[1:])

    site.kahn(store, "submit", file, binary=old)
    workers = site.workers(store, binary=old)
    site.kahn(store, "feed", "job", "src", "--keep-open", input=data[:8000], binary=old)
    until(lambda: site.saved(store, "job", binary=old) == 8008, 60, "the job runs")
    site.kill(*workers)
    site.kahn(store, "feed", "job", "src", input=data, binary=old)

    site.kahn(store, "init")
    workers = site.workers(store, binary=new)
    end = site.kahn(store, "wait", "job", binary=new, check=False, timeout=30)
    saved = site.kahn(store, "cat", "job", "out", binary=new).stdout
    story = f"wait exits {end.returncode} with {len(saved)} of {len(right)} bytes: {end.said}"
    print(f"{store}: {story}")
    if end.returncode == 1:
        file.write_text(file.read_text().replace(f"[{bits}]", f"[{first}]"))
        for flags in ["--accept-new-build"], ["--mend"]:
            again = site.kahn(store, "submit", file, *flags, binary=new, check=False)
            print(f"  with the file put right, submit {flags[0]} exits {again.returncode}: {again.said}")
    site.kill(*workers)
    return story if end.returncode or saved != right else None


with Site() as site:
    main = (SOURCE / "examples/smooth/src/main.rs").read_text()
    old, new = binaries((main, RELEASE), main)
    assert not trial(site, "control", old, new, 0.0)
    wrong = trial(site, "store", old, new, 1.0)
verdict(wrong, "the job went on after the upgrade")
