"""A job that writes a file is cancelled. A second job, with `replace = true`, writes that path and finishes. When the
first is submitted again it must fail, since its file has been taken over, and leave the second's result alone. Both
write flags, which are mostly 0. In the control they differ at the very record at which the first job stood."""

import numpy as np
from _clients import Site, conclude, until

RECORDS = 2000


def flags(*raised):
    values = np.zeros(RECORDS, "<u8")
    values[list(raised)] = 1
    return values.tobytes()


def trial(monday, tuesday):
    with Site() as site:
        file, half = site.dir / "flags.bin", len(monday) // 2
        site.workers(1)

        def submit(name, **more):
            sink = {"kind": "write_file", "path": file.name, **more}
            site.must("submit", site.network(name, {"in": {"kind": "live", "size": 8}, "out": sink}))

        submit("monday")
        site.must("feed", "monday", "in", "--keep-open", input=monday[:half])
        until(lambda: site.status("monday")["live_sources"]["in"]["trimmed"] == half)
        site.must("cancel", "monday")
        submit("tuesday", replace=True)
        site.must("feed", "tuesday", "in", input=tuesday)
        site.must("wait", "tuesday")
        assert file.read_bytes() == tuesday
        site.must("feed", "monday", "in", "--offset", half, input=monday[half:])
        submit("monday")
        code, now = site.kahn("wait", "monday").returncode, file.read_bytes()
        raised = np.flatnonzero(np.frombuffer(now, "<u8")).tolist()
        print(f"the first job exits {code}; the file has flags at {raised}")
        return code == 0 or now != tuesday


assert not trial(flags(10, 1500), flags(20, 999)), "the control failed"
conclude(
    trial(flags(10, 1500), flags(20))
    and "the first job went on in the second's file, which is now neither's output",
    "the first job failed, and left the file alone",
)
