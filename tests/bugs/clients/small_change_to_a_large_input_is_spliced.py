"""A job has read the start of a file or recording of 16 MiB, and is cancelled. Two records are corrected, one that it has read and one that it has not,
and it is resumed. Right: the job fails, or saves one version of the file. In the control the second record is the file's last."""

from _clients import Site, conclude, until

SIZE = 16 << 20
DADA = b"HEADER DADA\nHDR_VERSION 1.0\nHDR_SIZE 4096\nTSAMP 0.4\nNBIT 8\nNDIM 2\nNPOL 1\nNCHAN 1\n"
RECORDS = {"kind": "read_records", "size": 16, "records": 4096}, b"", 1 << 16
RECORDING = {"kind": "recording"}, DADA.ljust(4096, b"\0"), 1 << 19


def trial(second, source, header, token):
    with Site() as site:
        old, new = bytes(SIZE), bytearray(SIZE)
        new[100_000] = new[second] = 1
        site.workers(1)
        site.write("input.bin", header + old)
        # The gate holds the reader back.
        processes = {
            "read": source | {"path": "input.bin"},
            "gate": {"kind": "live", "size": 8},
            "pass": {"kind": "select"},
            "out": {"kind": "sink"},
        }
        channels = [("gate", "pass.0"), ("read", "pass.1"), ("pass", "out")]
        file = site.network("job", processes, channels, capacity=2 * token)
        site.must("submit", file)
        site.must("feed", "job", "gate", "--keep-open", input=bytes(8 * 5))
        until(lambda: site.status("job")["live_sources"]["gate"]["trimmed"] == 8 * 5)
        site.must("cancel", "job")
        site.write("input.bin", header + new)
        site.must("feed", "job", "gate", input=bytes(8 * SIZE // token))
        code = site.kahn("submit", file).returncode or site.kahn("wait", "job").returncode
        saved = site.must("cat", "job", "out")
        text = f"exit {code}, and {len(saved)} bytes are saved, with {saved.count(1)} of the 2 corrections"
        print(f"byte {second}: {text}")
        return code == 0 and saved not in (old, new) and text


assert not trial(SIZE - 1, *RECORDS), "the control failed"
conclude(
    trial(SIZE - 100_000, *RECORDS) or trial(SIZE - 100_000, *RECORDING), "two versions were not spliced"
)
