"""Six branches of a fork share a backlog of 19 MiB of live frames on a worker of 128 MiB. A checkpoint is committed, since a restore is
to hold each frame once. The restore finds equal tokens by their CRC-32 and remembers only one token for each, but all frames that end in
their own CRC-32 have the same one. So it holds them six times. Right: a worker like the one that was killed finishes the job, under its cap."""

import sys

from _core import *

SIZE, FRAMES, BRANCHES, CAP = 65536, 300, 6, 128 << 20


def frames(has_crc):
    random = np.random.default_rng(1)
    for _ in range(FRAMES):
        body = random.bytes(SIZE - 4)
        yield body + (zlib.crc32(body) if has_crc else 0).to_bytes(4, "little")


def stored(store):
    return int(subprocess.run(["du", "-sb", store], capture_output=True).stdout.split()[0])


def trial(has_crc):
    n = Net()
    n.p("frames", "live", size=SIZE)
    n.p("gate", "live", size=8)
    n.p("split", "fork")
    n.p("last", "slice", skip=FRAMES - 1)
    n.p("join", "zip", counts=[1, 1] + [FRAMES] * BRANCHES)
    n.p("out", "sink")
    # They pass a loop, so a checkpoint cannot just go back to before them.
    n.chain(n.p("pass", "select"), n.p("again", "fork"), "split", "last", "join", "out")
    n.c("frames", "pass.1")
    n.c("again.1", n.p("zero", "map", mul=0))
    n.c("zero", "pass.0", initial=[0])
    n.c("gate", "join.1")
    for i in range(BRANCHES):
        n.c(f"split.{i + 1}", f"join.{i + 2}")
    with Cluster() as c:

        def feed(source, data):
            subprocess.run(
                [KAHN, "feed", "j", source, "--store", c.store], input=data, check=True, timeout=60
            )

        first = c.worker(CAP)
        c.submit(n, "--workers", 1).check_returncode()
        before = stored(c.store)
        feed("frames", b"".join(frames(has_crc)))
        began = time.time()
        while stored(c.store) - before < BRANCHES * FRAMES * SIZE and time.time() < began + 30:
            time.sleep(0.5)
        time.sleep(4)
        print(
            f"after {time.time() - began:.0f} s the store has {stored(c.store) >> 20} MiB",
            c.status().get("no_checkpoint", ""),
        )
        first.kill()
        second = c.worker(CAP)
        feed("gate", bytes(8))
        status = c.wait(timeout=30)
        said = f"{status['state']} ({status['cause']}), worker's exit {second.poll()}, peak {second.peak >> 20} MiB of {CAP >> 20}"
        print(f"frames {'with' if has_crc else 'without'} a CRC: {said}", flush=True)
        return status["state"] == "finished" and second.peak <= CAP, said


is_right, said = trial(True)
if not trial(False)[0]:
    print("the control failed")
    sys.exit(2)
verdict(is_right, said)
