# Products as they come

**Problem.** A full night is about 7 TB in the store. One could free it or have UVH5 of it, but not both.

| question | chosen | rejected |
| --- | --- | --- |
| What is freed on whose word? | Products are written from the store, synced, and then freed | `export --free` first, and products from that archive. It needs no new way to free, but syncs every visibility twice, and deleting the archive's front is the same risk again |
| What says that a span is done? | Its folder, which is renamed into place, and its files' lengths | A counter. After a run without `--free`, and a folder that the user had deleted, it would free the only copy |
| Whose folder is it? | `raw/` is an ordinary archive, kept ahead of every span. It already refuses another job, and other gains or gaps after a restore | A second label with checksums of its own |
| Where are candidates? | One table, written anew after each span | One for each span. A candidate is saved up to 6 s after its pulse, by another worker, so a span cannot know that it has them all |

## The store was not flat

`verdicts` is kept whole, and grows by a byte in each block. So nearly every object of its worker held one kept byte, and was never deleted. On one worker that was nearly the whole night, with `export --free` too.
Those bytes are [also in the log](small-sinks-in-the-log.md), and are read from there. An object now goes once all else in it is freed. One object for each candidate may still stay.

Each freeing also asked the store to delete every object since the start of the night. It now lists the folder first, which also bounds its memory. It still reads all of the job's chapters.

## Rate

One process makes about 230 MB/s of the full array's output on a loaded machine, and 305 for UVH5 alone at a load of 117. Over half of its CPU is the kernel's: visibilities go through scratch files, since they are saved by channel and written by baseline.
h5py holds one lock while it writes, so more threads cannot go far beyond that. `--writers` gives whole spans to processes instead, and frees them in order.
Sharing by channel was not built: it would make several files of each span. Nor were followers on several machines, which would have to trust each other's files before freeing.

Two polarisations cost 1.6 times as much for each byte, since each slab is gathered into products and transposed again. [The figures](../measurements/comparisons.md#following-products) need a quiet machine.

A live night of 80 s on etcd and MinIO was followed through two kills of the follower and one of a worker. It saved 120 MiB, and left 2 MB of output in the bucket.
