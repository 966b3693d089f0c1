# `kahn watch` froze after a new key

Found by an independent tester (a model).

**How it showed.** It went on serving its last figures.

**Cause.** Only workers waited for the store to be superseded.

**Fix.** The server looks each second, and exits 1, so that it is started again.

**Test.** `tests/bugs/operator/watch_outlives_new_key_with_frozen_figures.py`.
