"""An antenna sends its frames ten at a time, every 0.1 s. In mid-stream one frame has a wrong number: 256 is stamped 264.
All clocks are right, and nothing is lost. Right: at most those two frames are gaps."""

from _files import CONTROL, capture, compare, finish, spans

saved, want = capture("night", 4, {} if CONTROL else {256: 8}, burst=10)
gaps, wrong = compare(saved, want)
finish(
    not wrong and set(gaps) <= {256, 264},
    f"{len(gaps)} gaps: {spans(gaps)}; frames with another time's samples: {spans(wrong)}",
)
