# A shared backlog of frames that end in their CRC could not be restored

- **Found by:** A new tester (a model), who was given the fix for shared backlogs to break.
- **How it showed:** One kill ended a live job as out of memory, on the worker that had run it.
- **Cause:** Equal tokens were found by their CRC-32, which is the same for all such frames, so only the first was shared.
- **Fix:** They are found by BLAKE3.
- **Test:** `tests/bugs/core/shared_frames_with_a_crc_are_not_restored.py`.
