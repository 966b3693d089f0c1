"""A capture's second packet has one flipped bit in its frame number, so frame 1 is stamped 9. The true frame 9 comes in time,
80 ms later. All clocks are right. Right: no frame of the output holds another time's samples."""

from _files import CONTROL, capture, compare, finish, spans

saved, want = capture("night", 2, {} if CONTROL else {1: 8})
gaps, wrong = compare(saved, want)
whose = [[int(other) for other in range(len(want)) if (saved[index] == want[other]).all()] for index in wrong]
finish(
    not wrong and set(gaps) <= {1, 9},
    f"gaps: {spans(gaps)}; frames with another time's samples: {spans(wrong)}, which are those of {whose}",
)
