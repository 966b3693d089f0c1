"""A job that writes a file is cancelled. A second, with `replace = true`, writes that path and finishes. When the first is
submitted again it must fail, and leave the second's result alone: also if the second's label has been deleted after its
end, as the manual allows, and if the first had so far only found its output in the file. The control has neither."""

import numpy as np
from _clients import Site, conclude, until


def flags(records, *raised):
    values = np.zeros(records, "<u8")
    values[list(raised)] = 1
    return values.tobytes()


MONDAY, TUESDAY, HALF = flags(2000, 10, 1500), flags(1200, 20), 8000


def is_wrong(is_tidied=False, was_there=False):
    with Site() as site:
        file = site.write("flags.bin", MONDAY) if was_there else site.dir / "flags.bin"
        site.workers(1)

        def submit(name, **more):
            sink = {"kind": "write_file", "path": file.name, **more}
            site.must("submit", site.network(name, {"in": {"kind": "live", "size": 8}, "out": sink}))

        submit("monday")
        site.must("feed", "monday", "in", "--keep-open", input=MONDAY[:HALF])
        until(lambda: site.status("monday")["live_sources"]["in"]["trimmed"] == HALF)
        site.must("cancel", "monday")
        submit("tuesday", replace=True)
        site.must("feed", "tuesday", "in", input=TUESDAY)
        site.must("wait", "tuesday")
        if is_tidied:
            (site.dir / ".flags.bin.kahn").unlink()
        site.must("feed", "monday", "in", "--offset", HALF, input=MONDAY[HALF:])
        submit("monday")
        code, now = site.kahn("wait", "monday").returncode, file.read_bytes()
        raised = np.flatnonzero(np.frombuffer(now, "<u8")).tolist()
        print(f"{is_tidied=}, {was_there=}: the first job exits {code}; the file has flags at {raised}")
        return code == 0 or now != TUESDAY


assert not is_wrong(), "the control failed"
wrong = [case for case in ("is_tidied", "was_there") if is_wrong(**{case: True})]
conclude(
    wrong and f"the file is neither job's output: {wrong}", "the first job failed, and left the file alone"
)
