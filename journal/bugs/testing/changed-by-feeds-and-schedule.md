# Checks that changed with UVH5's feeds, and with CI's schedule

| check | change | why |
| --- | --- | --- |
| `python/tests/test_real_array.py` | It asserts the products' numbers, and pyuvdata's names `ee`, `nn`, `en` and `ne` in place of `xx`, `yy`, `xy` and `yx` | pyuvdata names products by their feeds, once a file states them |
| `tests/install` | It does not package `kahn-hollow` | That is a benchmark's binary, and is not published |
| `tests/bugs/test_bugs.py`, `.ci/run` | Scripts without live packets or MinIO get two thirds of a core, not two. The two longest start with the others. Releases' builds are kept | CI's time. No script, limit or verdict changed |
| `.ci/quick` | It starts etcd and MinIO | Tests that need them passed without running |

A tester (a model) who did not write these read the changes, and ran nothing. Each is as strict: the products' numbers are now asserted beside their names, and the same scripts run with the same limits.
Scripts now have less CPU, and the two longest start in the crowd, so a deadline is more easily missed. That can only fail a run.
