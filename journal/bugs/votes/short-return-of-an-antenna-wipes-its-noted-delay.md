# A short return of an antenna wipes its noted delay

- **Found by:** A model, reading 31cfc6cb, which brought it in.
- **How it showed:** An antenna was off for 11 s, and then sent for 0.5 s. All listeners restarted with their disks. The antenna came back with a clock 0.2 s behind, and every frame was saved at a wrong time. The build before gave a gap.
- **The promise:** An antenna whose clock steps by over 30 ms gives a gap until it is right again.
- **Cause:** `Senders::kept` is `None` until a sender has had a second's head start, which begins anew after 10 s of silence. In a listener's first life `recalled` is `None` too. No note was written then. Now `Assembler::to_note` gives `Noted { sender: None, delay: None, taken_on_trust }`, which replaces the disk's note of the sender and its delay. That lasts for the second, or until the antenna next sends for as long.
- **Fix:** A note with no sender keeps the last one's sender and delay. It costs nothing.
- **What failed:** Writing no such note passed the script too, but did not renew a note before its entry was freed. Both forms led the holders' seed 53 to [an older bug](full-listener-keeps-ending-epochs.md).
- **Test:** `votes/short_return_of_an_antenna_wipes_its_noted_delay`.
