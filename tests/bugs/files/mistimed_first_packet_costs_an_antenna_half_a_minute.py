"""An antenna's very first packet is stamped one second ahead. All others are right, and come evenly and in time.
The capturing machine's date is 5 s off, which a capture allows. The script looks at the first 10 s.
Right: no frame holds other samples, and the stray costs at most the first 0.1 s and the frame that it claims."""

from _files import CONTROL, capture, compare, finish, spans

saved, want = capture("night", 10, {} if CONTROL else {0: 100}, clock_offset=5)
gaps, wrong = compare(saved, want)
finish(
    not wrong and set(gaps) <= {*range(10), 100},
    f"{len(gaps)} of {len(want)} frames are gaps: {spans(gaps)}; frames with another time's samples: {spans(wrong)}",
)
