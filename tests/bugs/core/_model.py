"""A model of docs/kinds.md with unbounded queues."""

import zlib
from collections import deque

import numpy as np

M = (1 << 64) - 1
G = 0x9E3779B97F4A7C15


def mix(x):
    x = ((x ^ x >> 30) * 0xBF58476D1CE4E5B9) & M
    x = ((x ^ x >> 27) * 0x94D049BB133111EB) & M
    return x ^ x >> 31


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
