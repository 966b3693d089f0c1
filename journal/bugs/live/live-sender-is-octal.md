# A sender with zeros in front was read as octal

- **Found by:** An independent tester (a model).
- **How it showed:** `127.000.000.010` became 127.0.0.8, and the antenna's night was all gaps.
- **Cause:** What is no plain address went to the system's resolver, which takes such forms.
- **Fix:** A host of digits and points must be a plain address.
- **Test:** `tests/bugs/live/padded_sender_is_read_as_octal.py`.
