# An observation whose start is gone is kept for its manifest

- **Found by:** A tester (a model), by reading `Client::withdraw`; then shown with a script.
- **How it showed:** A paused worker let the first look at a lost start pass. It woke as the job was recorded, and `observe --submit` exited 0.
- **Promise:** A job whose start is gone is refused (docs/promises.md).
- **Cause:** `withdraw` takes any saved byte for a sign that the job has used its start, and `Switches::bind` then drops the refusal. An observation saves its manifest before it reads a sample.
- **Fix:** Only a checkpoint beyond the live input's start counts as a use of it. It costs nothing.
- **Test:** `tests/bugs/seconds/observation_whose_start_is_gone_is_kept_for_its_manifest.py`.
