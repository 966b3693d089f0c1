"""A small cluster of `kahn worker` processes, and a model of docs/kinds.md with unbounded queues."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import zlib
from collections import deque

import numpy as np

KAHN = os.environ["KAHN"]
M = (1 << 64) - 1
G = 0x9E3779B97F4A7C15


def mix(x):
    x = ((x ^ x >> 30) * 0xBF58476D1CE4E5B9) & M
    x = ((x ^ x >> 27) * 0x94D049BB133111EB) & M
    return x ^ x >> 31


class Net:
    def __init__(self, name="j", **top):
        self.d = {"name": name, "processes": {}, "channels": [], **top}

    def p(self, name, kind, **kw):
        self.d["processes"][name] = {"kind": kind, **{k: v for k, v in kw.items() if v is not None}}
        return name

    def c(self, a, b, **kw):
        self.d["channels"].append({"from": a, "to": b, **{k: v for k, v in kw.items() if v is not None}})

    def chain(self, *names, **kw):
        for a, b in itertools.pairwise(names):
            self.c(a, b, **kw)


def port(s):
    n, _, p = s.partition(".")
    return n, int(p or 0)


def model(d, limit=3_000_000):
    """Runs a network to its end. A token is (value, size). Returns None if it takes over `limit` steps."""
    P = d["processes"]
    ins, outs = {n: {} for n in P}, {n: {} for n in P}

    class Q:
        pass

    qs = []
    for c in d["channels"]:
        q = Q()
        q.q = deque((v & M, 8) for v in c.get("initial", []))
        q.ended = False
        (q.w, wp), (q.r, rp) = port(c["from"]), port(c["to"])
        q.bytes = 8 * len(q.q)
        outs[q.w][wp] = q
        ins[q.r][rp] = q
        qs.append(q)
    saved = {}
    steps = [0]

    def body(n):
        p = P[n]
        k = p["kind"]
        I = [ins[n][i] for i in range(len(ins[n]))]
        O = [outs[n][i] for i in range(len(outs[n]))]
        size = p.get("size", 8)

        def w(i, t):
            O[i].q.append(t)
            O[i].bytes += t[1]
            steps[0] += 1
            if steps[0] > limit:
                raise OverflowError

        if k == "count":
            for i in range(p["tokens"]):
                w(0, ((p.get("start", 0) + i * p.get("step", 1)) & M, size))
        elif k == "random":
            ws = p.get("weights")
            for i in range(p["tokens"]):
                r = mix((p.get("seed", 0) + (i // p.get("run", 1) + 1) * G) & M)
                if ws:
                    x, t = r % sum(ws), 0
                    for r, wt in enumerate(ws):
                        t += wt
                        if t > x:
                            break
                w(0, (r, size))
        elif k == "sink":
            s = saved[n] = []
            while t := (yield I[0]):
                s.append(t)
        elif k == "map":
            while t := (yield I[0]):
                w(0, ((t[0] * p.get("mul", 1) + p.get("add", 0)) & M, size))
        elif k == "add":
            while t := (yield I[0]):
                w(0, ((t[0] + p.get("amount", 1)) & M, t[1]))
        elif k == "filter":
            while t := (yield I[0]):
                if p.get("low", 0) <= t[0] % p["modulus"] < p.get("high", p["modulus"]):
                    w(0, t)
        elif k == "slice":
            i = 0
            while "take" not in p or i < p.get("skip", 0) + p["take"]:
                if not (t := (yield I[0])):
                    return
                if i >= p.get("skip", 0):
                    w(0, t)
                i += 1
        elif k == "repeat":
            while t := (yield I[0]):
                for _ in range(p["times"]):
                    w(0, t)
        elif k == "fork":
            while t := (yield I[0]):
                for i in range(len(O)):
                    w(i, t)
        elif k == "deal":
            while True:
                for i, c in enumerate(p.get("counts") or [1] * len(O)):
                    for _ in range(c):
                        if not (t := (yield I[0])):
                            return
                        w(i, t)
        elif k == "switch":
            while (c := (yield I[0])) and (t := (yield I[1])):
                w(c[0] % len(O), t)
        elif k == "select":
            while (c := (yield I[0])) and (t := (yield I[1 + c[0] % (len(I) - 1)])):
                w(0, t)
        elif k == "gather":
            cs = p.get("counts") or [1] * len(I)
            live = deque(range(len(I)))
            while live:
                i = live.popleft()
                for _ in range(cs[i]):
                    if not (t := (yield I[i])):
                        break
                    w(0, t)
                else:
                    live.append(i)
        elif k == "zip":
            while True:
                h = 0
                for i, c in enumerate(p.get("counts") or [1] * len(I)):
                    for _ in range(c):
                        if not (t := (yield I[i])):
                            return
                        m = t[1] // 8
                        h = (mix((h + t[0]) & M) + m * t[0] + G * (m * (m - 1) // 2)) & M
                w(0, (h, size))
        elif k == "merge":
            held, need = {}, list(range(len(I)))
            while True:
                for i in need:
                    if t := (yield I[i]):
                        held[i] = t
                if not held:
                    return
                least = min(t[0] for t in held.values())
                need = sorted(i for i in held if held[i][0] == least)
                w(0, held[need[0]])
                for i in need:
                    del held[i]
        else:
            raise ValueError(k)

    gens, waits, ready = {n: body(n) for n in P}, {}, deque(P)
    queued = set(P)
    try:
        while ready:
            n = ready.popleft()
            queued.discard(n)
            if n not in gens:
                continue
            g = gens[n]
            try:
                q = waits.get(n) or next(g)
                while q.q or q.ended:
                    q = g.send(q.q.popleft() if q.q else None)
                waits[n] = q
            except StopIteration:
                del gens[n]
                waits.pop(n, None)
                for q in outs[n].values():
                    q.ended = True
            for q in outs[n].values():
                if q.r not in queued and (q.q or q.ended) and waits.get(q.r) is q:
                    ready.append(q.r)
                    queued.add(q.r)
    except OverflowError:
        return None
    return {
        "saved": saved,
        "waits": {n: q.w for n, q in waits.items()},
        "steps": steps[0],
        "bytes": sum(q.bytes for q in qs),
    }


def digest(tokens, upto=None):
    """The length and CRC-32 of some tokens' bytes."""
    crc = length = i = 0
    while i < len(tokens) and (upto is None or length < upto):
        size, j = tokens[i][1], i
        while j < len(tokens) and tokens[j][1] == size and (j - i) * size < 1 << 22:
            j += 1
        b = (
            np.array([t[0] for t in tokens[i:j]], np.uint64)[:, None]
            + np.arange(size // 8, dtype=np.uint64) * np.uint64(G)
        ).tobytes()
        if upto is not None:
            b = b[: upto - length]
        crc, length, i = zlib.crc32(b, crc), length + len(b), j
    return length, crc


class Cluster:
    def __init__(self, env=None):
        self.dir = tempfile.mkdtemp(prefix="kahn-")
        self.store, self.workers, self.n, self.env = self.dir + "/store", [], 0, {**os.environ, **(env or {})}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for w in self.workers:
            if w.poll() is None:
                w.kill()
            w.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def kahn(self, *args, timeout=60, text=True):
        return subprocess.run(
            [KAHN, *map(str, args), "--store", self.store],
            capture_output=True,
            text=text,
            timeout=timeout,
            env=self.env,
        )

    def worker(self, memory="256MiB", threads=1, disk=None, extra=()):
        self.n += 1
        log = f"{self.dir}/w{self.n}.log"
        args = [
            KAHN,
            "worker",
            "--store",
            self.store,
            "--memory",
            str(memory),
            "--threads",
            str(threads),
            *extra,
        ]
        if disk:
            args += ["--disk", disk if isinstance(disk, str) else f"{self.dir}/disk{self.n}"]
        with open(log, "w") as f:
            w = subprocess.Popen(args, stdout=f, stderr=f, stdin=subprocess.DEVNULL, env=self.env)
        w.log, w.peak = log, 0
        self.workers.append(w)
        return w

    def submit(self, net, *args):
        d = getattr(net, "d", net)
        path = f"{self.dir}/{d['name']}.json"
        with open(path, "w") as f:
            json.dump(d, f)
        return self.kahn("submit", path, *args)

    def status(self, job="j"):
        r = self.kahn("status", job, "--json")
        return json.loads(r.stdout) if r.stdout.strip() else {"state": "?", "sinks": {}, "cause": r.stderr}

    def events(self, job="j"):
        return [json.loads(l) for l in self.kahn("events", job, "--json").stdout.splitlines()]

    def peaks(self):
        for w in self.workers:
            if w.poll() is None:
                try:
                    w.peak = max(
                        [w.peak]
                        + [
                            int(l.split()[1]) << 10
                            for l in open(f"/proc/{w.pid}/status")
                            if l.startswith("VmHWM")
                        ]
                    )
                except OSError:
                    pass
        return [w.peak for w in self.workers]

    def wait(self, job="j", timeout=60, each=None):
        end = time.time() + timeout
        while True:
            s = self.status(job)
            self.peaks()
            if s["state"] in STOPPED or time.time() > end:
                return s
            if each:
                each(s)
            time.sleep(0.1)

    def logs(self):
        return "".join(f"--- {w.log} rc={w.poll()}\n" + open(w.log).read()[-2500:] for w in self.workers)


STOPPED = ("finished", "deadlocked", "out_of_memory", "failed", "cancelled")


def brief(e):
    e = {k: v for k, v in e.items() if k != "waits"}
    for k in ("cycle", "chain"):
        if len(e.get(k) or []) > 12:
            e[k] = e[k][:6] + [f"..{len(e[k])}"]
    return json.dumps(e)[:700]


def lagged(n, size, skip, extra=10, tag=""):
    """docs/networks.md's `lagged`: one branch of a fork must hold `skip` tokens."""
    s, f, l, z, o = (x + tag for x in ("numbers", "split", "later", "pair", "out"))
    n.p(s, "count", tokens=skip + extra, size=size)
    n.p(f, "fork")
    n.p(l, "slice", skip=skip)
    n.p(z, "zip")
    n.p(o, "sink")
    n.chain(s, f, l, z, o)
    n.c(f + ".1", z + ".1")
    return n


def is_same(status, net):
    """Whether every sink has saved just what the model gives."""
    return all(
        (status["sinks"][k]["saved_bytes"], status["sinks"][k]["crc32"]) == digest(t)
        for k, t in model(net.d)["saved"].items()
    )


def verdict(is_right, text):
    print(("RIGHT: " if is_right else "WRONG: ") + text)
    raise SystemExit(0 if is_right else 1)
