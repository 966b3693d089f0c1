"""A job has read the start of a file of 16 MiB, and is cancelled. Two records are corrected, one that it has read and one that it has not,
and it is resumed. Right: the job fails, or saves one version of the file. In the control the second record is the file's last."""

from _clients import Site, conclude, until

SIZE, TOKEN = 16 << 20, 1 << 16


def trial(second):
    with Site() as site:
        old, new = bytes(SIZE), bytearray(SIZE)
        new[100_000] = new[second] = 1
        site.workers(1)
        site.write("input.bin", old)
        # The gate holds the reader back.
        processes = {
            "read": {"kind": "read_records", "path": "input.bin", "size": 16, "records": TOKEN // 16},
            "gate": {"kind": "live", "size": 8},
            "pass": {"kind": "select"},
            "out": {"kind": "sink"},
        }
        channels = [("gate", "pass.0"), ("read", "pass.1"), ("pass", "out")]
        file = site.network("job", processes, channels, capacity="128KiB")
        site.must("submit", file)
        site.must("feed", "job", "gate", "--keep-open", input=bytes(8 * 5))
        until(lambda: site.status("job")["live_sources"]["gate"]["trimmed"] == 8 * 5)
        site.must("cancel", "job")
        site.write("input.bin", bytes(new))
        site.must("feed", "job", "gate", input=bytes(8 * SIZE // TOKEN))
        code = site.kahn("submit", file).returncode or site.kahn("wait", "job").returncode
        saved = site.must("cat", "job", "out")
        text = f"exit {code}, and {len(saved)} bytes are saved, with {saved.count(1)} of the 2 corrections"
        print(f"byte {second}: {text}")
        return code == 0 and saved not in (old, new) and text


assert not trial(SIZE - 1), "the control failed"
conclude(trial(SIZE - 100_000), "two versions were not spliced")
