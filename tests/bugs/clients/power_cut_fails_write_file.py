"""One machine with a plain ext4 loses power a few seconds after a `write_file` has got its first tokens. Needs root.
Right: the job goes on when the workers are back, and the file has each acknowledged byte once."""

import fcntl
import os
import signal
import struct
import subprocess
import time

from _clients import Site, conclude, until

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


def run(*words):
    subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)


def trial(cuts_power, idle=4):
    with Site() as site:
        image, disk = site.dir / "image", site.dir / "disk"
        disk.mkdir()
        run("mkfs.ext4", "-q", "-b", 4096, image, "64M")
        run("mount", "-o", "loop", image, disk)
        try:
            site.env["KAHN_STORE"], path = str(disk / "store"), disk / "out.bin"
            workers = site.workers(2)
            processes = {
                "input": {"kind": "live", "size": 8},
                "out": {"kind": "write_file", "path": str(path)},
            }
            site.must("submit", site.network("job", processes))
            until(path.exists)
            time.sleep(idle)
            fed, deadline = b"", time.monotonic() + 1.8
            while time.monotonic() < deadline:
                site.must("feed", "job", "input", "--keep-open", "--offset", len(fed), input=b"a line.\n")
                fed += b"a line.\n"
                time.sleep(0.05)
            for worker in workers:
                worker.send_signal(signal.SIGSTOP)
            if cuts_power:
                descriptor = os.open(disk, os.O_RDONLY)
                fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
                os.close(descriptor)
            for worker in workers:
                worker.kill()
                worker.wait()
            run("umount", disk)
            run("mount", "-o", "loop", image, disk)
            left = path.read_bytes()
            site.workers(2)
            site.must("feed", "job", "input")
            done = site.kahn("wait", "job")
            is_whole = path.read_bytes() == fed
            print(
                f"{'power cut' if cuts_power else 'kill'}: {len(left)} of {len(fed)} bytes were left, "
                f"{left.count(0)} of them zeros; exit {done.returncode}, whole: {is_whole}; {done.stderr.decode().strip()}"
            )
            return done.returncode or not is_whole
        finally:
            for process in site.started:
                process.kill()
                process.wait()
            subprocess.run(["umount", disk])


assert not trial(cuts_power=False), "the control failed"
conclude(
    any(trial(True, idle) for idle in [4, 5, 4.5, 5.5, 4, 5, 8, 9])
    and "after a power cut, the job took its own file for another's",
    "the job went on, and its file is whole",
)
