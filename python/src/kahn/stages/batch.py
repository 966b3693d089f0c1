"""Firings that are asked for together: the tokens that are offered to them, their limits, and what they have done."""

import array
import io
import itertools
import mmap
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

Written = list[tuple[int, bytes]]
"""Tokens, each with the number of its port."""

PORT_SHIFT = 40
WORD_BYTES = 8
NO_LIMIT = 1 << 60


class Offered(NamedTuple):
    """The next tokens of one input, as places in the batch's memory."""

    starts: Sequence[int]
    lengths: Sequence[int]
    is_all: bool
    """No more will ever come."""


class Room(NamedTuple):
    """What one output may yet take, and the least that a token counts. The firing that passes it is the batch's last."""

    weight: int = NO_LIMIT
    lightest: int = 0


class Batch:
    """At least one firing can be done on its tokens. No stage can tell how many are."""

    __slots__ = (
        *("firings", "has_failed", "inputs", "most_firings", "notes", "output", "output_start"),
        *("progress", "rooms", "seconds", "taken", "until"),
    )

    def __init__(
        self,
        inputs: list[Offered],
        rooms: list[Room],
        output: mmap.mmap | io.BytesIO,
        most_firings: int = 1,
        seconds: float = 0,
        progress: Any = None,
    ) -> None:
        """Tokens are written to `output`, back to back. No later firing begins after `seconds`."""
        self.inputs, self.rooms, self.most_firings, self.seconds = inputs, rooms, most_firings, seconds
        self.output, self.output_start = output, output.tell()
        self.progress = progress or [0]
        """Its first item tells where a firing has failed, even if Python has not survived that: the tokens read with that
        firing's, or for a source those written before it."""
        self.firings, self.until, self.taken = 0, 0.0, [0] * len(inputs)
        self.has_failed = False
        """The firing after those has."""
        self.notes: list[int] = []
        """For each token written, its length and above that its port."""

    @classmethod
    def of(cls, tokens: Sequence[tuple[int, bytes]], inputs: int, outputs: int) -> tuple["Batch", bytes]:
        """One firing on these tokens, and the memory in which they lie."""
        places: list[tuple[list[int], list[int]]] = [([], []) for _ in range(inputs)]
        start = 0
        for number, token in tokens:
            places[number][0].append(start)
            places[number][1].append(len(token))
            start += len(token)
        batch = cls([Offered(*it, True) for it in places], [Room()] * outputs, io.BytesIO())
        return batch, b"".join(token for _, token in tokens)

    def first_places(self, reads: list[int]) -> list[tuple[int, int, int]]:
        """The port, start and length of each token that a first firing with these reads gets."""
        places = [zip(it.starts, it.lengths, strict=True) for it in self.inputs]
        return [(number, *place) for number in reads for place in itertools.islice(places[number], 1)]

    def take_back(self, tokens: int) -> None:
        """The last firing, which has written so many."""
        self.firings -= 1
        del self.notes[len(self.notes) - tokens :]

    def written_bytes(self) -> int:
        return self.output.tell() - self.output_start

    def written(self) -> Written:
        self.output.seek(self.output_start)
        notes = (divmod(note, 1 << PORT_SHIFT) for note in self.notes)
        return [(number, self.output.read(length)) for number, length in notes]


class Table:
    """The words of the shared memory in which one process's batches are asked for and answered. `python/batch.rs` lays them out."""

    _HEAD = struct.Struct("5Q")

    def __init__(self, memory: mmap.mmap, start: int, inputs: int, outputs: int) -> None:
        self._memory, self._start, self._words = memory, start, memoryview(memory)[start:].cast("Q")
        self._inputs, self._answer = inputs, struct.Struct(f"{4 + inputs}Q")
        self._ports = slice(
            start + self._HEAD.size, start + self._HEAD.size + 2 * WORD_BYTES * (inputs + outputs)
        )
        # A token that comes alone mostly finds the ports as the last one did.
        self._last = b""
        self._offered: list[Offered] = []
        self._rooms: list[Room] = []

    def read(self) -> Batch:
        if (ports := self._memory[self._ports]) != self._last:
            self._read_ports(ports)
        _, _, most_firings, nanoseconds, free = self._HEAD.unpack_from(self._memory, self._start)
        self._memory.seek(free)
        return Batch(self._offered, self._rooms, self._memory, most_firings, nanoseconds / 1e9, self._words)

    def _read_ports(self, ports: bytes) -> None:
        pairs, words = list(struct.iter_unpack("2Q", ports)), self._words
        self._last, self._offered, at = ports, [], (self._ports.stop - self._start) // WORD_BYTES
        for count, is_all in pairs[: self._inputs]:
            self._offered.append(
                Offered(words[at : at + count], words[at + count : at + 2 * count], is_all == 1)
            )
            at += 2 * count
        self._rooms = list(map(Room._make, pairs[self._inputs :]))

    def answer(self, batch: Batch, nanoseconds: int) -> None:
        end, notes = self._memory.tell(), batch.notes
        self._memory.write(array.array("Q", notes))
        numbers = batch.firings, nanoseconds, end, len(notes)
        self._answer.pack_into(self._memory, self._start + WORD_BYTES, *numbers, *batch.taken)
