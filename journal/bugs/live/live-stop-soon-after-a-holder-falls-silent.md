# `stop` in the first seconds of a holder's silence dropped what the other listeners had heard

- **Found by:** A tester (a model), under load and then with a script.
- **How it showed:** A holder that is not the owner was paused or cut off, and `stop` came 1 to 2.5 s later. It exited 0, and the job lacked up to 2.8 s from before the request.
- **Cause:** A position was known if the owner called itself current. That is the outcome of its last round, and stands while the next one hangs.
- **Fix:** The owner counts laps. In each it finds what the listeners have heard, and then releases that. A stop takes its position only after a whole lap that began after it asked. An owner that gets nowhere for 3 s makes the position unknown, and is asked again.
- **Test:** `tests/bugs/live/stop_soon_after_a_holder_falls_silent_drops_heard_frames.py`.
- **Cost:** `stop` of a job with antennas waits for up to two laps, once for its position and once before it cuts a stream. With antennas on, the job ends about half a second later. A holder's status has one more field.
- **Rejected:** Asking only that all three holders answer. One that goes on just as `stop` asks does answer, and so does one whose disk is full, or that is cut off from the owner alone.
