# A full disk crashed the writing of UVH5

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** With 4 to 24 KiB free, the command died of SIGSEGV and left its partial file.

**Cause:** HDF5 put small writes off until a dataset was closed, where h5py ignores errors.

**Fix:** The file has no sieve buffer, so each write fails where it is made. With 19 sizes of disk from 4 KiB up, the command exited 0 or 1, and left nothing else.

**Test:** `products/full_disk_crashes_uvh5_and_leaves_its_files`.

**Cost:** None.
