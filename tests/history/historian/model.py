"""What a network gives with unbounded queues, written from docs/kinds.md alone.

Each process is a generator. It yields a port to read from it, or a port and a token to write.
"""

import itertools
import struct
from collections import defaultdict, deque
from collections.abc import Callable, Generator
from typing import Any, NamedTuple

MASK = 2**64 - 1
GOLDEN = 0x9E3779B97F4A7C15


class Token(NamedTuple):
    """A fresh token is kept as its value and size, so that large ones cost the model nothing."""

    value: int
    size: int
    fed: bytes | None = None

    def word_sum(self) -> int:
        words = (self.size + 7) // 8
        if self.fed is None:
            return words * self.value + GOLDEN * words * (words - 1) // 2
        return sum(struct.unpack(f"<{words}Q", self.fed.ljust(8 * words, b"\0")))

    def to_bytes(self) -> bytes:
        if self.fed is not None:
            return self.fed
        words = [(self.value + index * GOLDEN) & MASK for index in range(self.size // 8)]
        return struct.pack(f"<{len(words)}Q", *words)


Settings = dict[str, Any]
Port = tuple[str, int]
# A read is answered with a token, or with None if the channel has ended.
Process = Generator[int | tuple[int, Token], Token | None, None]


def mix(value: int) -> int:
    value &= MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def fresh(value: int, settings: Settings) -> Token:
    return Token(value & MASK, settings.get("size", 8))


def count(settings: Settings) -> Process:
    for index in range(settings["tokens"]):
        yield 0, fresh(settings.get("start", 0) + index, settings)


def random(settings: Settings) -> Process:
    totals = list(itertools.accumulate(settings.get("weights", [])))
    for index in range(settings["tokens"]):
        value = mix(settings["seed"] + (index // settings.get("run", 1) + 1) * GOLDEN)
        if totals:
            value = sum(total <= value % totals[-1] for total in totals)
        yield 0, fresh(value, settings)


def live(settings: Settings) -> Process:
    for start in range(0, len(settings["fed"]), settings["size"]):
        piece = settings["fed"][start : start + settings["size"]]
        yield 0, Token(int.from_bytes(piece[:8], "little"), len(piece), piece)


def map_(settings: Settings) -> Process:
    while token := (yield 0):
        yield 0, fresh(token.value * settings.get("mul", 1) + settings.get("add", 0), settings)


def add(settings: Settings) -> Process:
    """Only of fresh tokens, which stay fresh."""
    while token := (yield 0):
        yield 0, Token((token.value + settings["amount"]) & MASK, token.size)


def filter_(settings: Settings) -> Process:
    while token := (yield 0):
        if settings["low"] <= token.value % settings["modulus"] < settings["high"]:
            yield 0, token


def slice_(settings: Settings) -> Process:
    for index in itertools.count():
        if not (token := (yield 0)):
            return
        if index >= settings["skip"]:
            yield 0, token


def fork(settings: Settings) -> Process:
    while token := (yield 0):
        for port in range(settings["outputs"]):
            yield port, token


def switch(settings: Settings) -> Process:
    while (control := (yield 0)) and (token := (yield 1)):
        yield control.value % settings["outputs"], token


def select(settings: Settings) -> Process:
    while (control := (yield 0)) and (token := (yield 1 + control.value % (settings["inputs"] - 1))):
        yield 0, token


def zip_(settings: Settings) -> Process:
    while True:
        digest = 0
        for port, tokens in enumerate(settings.get("counts", [1] * settings["inputs"])):
            for _ in range(tokens):
                if not (token := (yield port)):
                    return
                digest = mix(digest + token.value) + token.word_sum()
        yield 0, fresh(digest, settings)


def merge(settings: Settings) -> Process:
    held: dict[int, Token] = {}
    wanted = list(range(settings["inputs"]))
    while True:
        for port in wanted:
            if token := (yield port):
                held[port] = token
        if not held:
            return
        least = min(token.value for token in held.values())
        wanted = sorted(port for port, token in held.items() if token.value == least)
        yield 0, held[wanted[0]]
        held = {port: token for port, token in held.items() if port not in wanted}


def python(settings: Settings) -> Process:
    """The stage in stages.py."""
    digest = 0
    while left := (yield 0):
        right = (yield 1) if digest % 3 else Token(0, 0)
        if right is None:
            return
        digest = (digest * 31 + left.word_sum() + right.word_sum()) & MASK
        yield 0, Token(digest, 8)


def sink(settings: Settings) -> Process:
    while token := (yield 0):
        settings["saved"] += token.to_bytes()


KINDS: dict[str, Callable[[Settings], Process]] = {
    kind.__name__.rstrip("_"): kind
    for kind in (
        count,
        random,
        live,
        map_,
        add,
        filter_,
        slice_,
        fork,
        switch,
        select,
        zip_,
        merge,
        python,
        sink,
    )
}


def port_of(end: str) -> Port:
    name, _, number = end.partition(".")
    return name, int(number or 0)


def outputs(network: Settings, fed: bytes) -> dict[str, bytes]:
    """Every sink's bytes. Sources must be finite; `fed` is what a live one is sent."""
    readers = {port_of(channel["from"]): port_of(channel["to"]) for channel in network["channels"]}
    queues: dict[Port, deque[Token | None]] = defaultdict(deque)
    for channel in network["channels"]:
        queues[port_of(channel["to"])].extend(Token(value, 8) for value in channel.get("initial", []))
    settings = {
        name: stated
        | {
            "inputs": sum(reader == name for reader, _ in readers.values()),
            "outputs": sum(writer == name for writer, _ in readers),
            "fed": fed,
            "saved": bytearray(),
        }
        for name, stated in network["processes"].items()
    }
    running = {name: KINDS[each["kind"]](each) for name, each in settings.items()}
    reading: dict[str, int] = {}

    def take_turn(name: str) -> bool:
        for step in range(1000):
            if name in reading and not queues[name, reading[name]]:
                return step > 0
            token = queues[name, reading.pop(name)].popleft() if name in reading else None
            try:
                request = running[name].send(token)
            except StopIteration:
                del running[name]
                for port in range(settings[name]["outputs"]):
                    queues[readers[name, port]].append(None)
                break
            if isinstance(request, int):
                reading[name] = request
            else:
                queues[readers[name, request[0]]].append(request[1])
        return True

    while sum(take_turn(name) for name in list(running)):
        pass
    return {name: bytes(each["saved"]) for name, each in settings.items() if each["kind"] == "sink"}
