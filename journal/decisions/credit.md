# Flow control by credit

## Problem

Thousands of channels share one connection. If a full queue stopped its reader from draining the socket, every other channel on it
would stop too, with the probes that should find out why: a deadlock that no process takes part in.

## Choice

The reader issues credit for each channel, and what has none stays with the writer. So a receiver always drains its socket, and a
write wait can be judged exactly, by comparing two totals that only ever rise. A connection for each channel would need no credit, but the
corner turn alone has 30,720 channels, and the kernel's buffers would be capacity that the detector cannot see. It was not built.

- Credit is in bytes, as capacity is, with a second limit in tokens. That one admits whatever a blocked reader has asked for, so a
  firing that reads more than its queue holds is no deadlock.
- It goes out when half a window is free, and at once if the writer may be waiting. In the observation, writes that carried only credit were
  still about as many as those with packets.
- It is never revoked. A queue shrinks by withholding it, so no message can cross a hand-back.
- The writer pays for the window, since tokens in flight wait in its memory for the socket.

[peer-connections.md](peer-connections.md) has the measurements of window sizes.
