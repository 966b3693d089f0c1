"""A second program feeds new bytes to an open source whose job has used and freed its input, and forgets `offset`.
`flush` must not return for them: they are neither durable nor found to be the stream's. In the control the input is
still held."""

from _clients import conclude
from _second_feeder import lost_bytes

assert not lost_bytes(False), "the control failed"
lost = lost_bytes(True)
conclude(lost and f"flush returned for {lost} bytes that were never stored", "the bytes were not confirmed")
