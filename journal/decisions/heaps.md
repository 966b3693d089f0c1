# A stage's heap against its declaration

A stage that counted 8 million keys and declared 50 MiB took a worker of 256 MiB to 1,033 MiB, with exit 0. A cube that
declared its 520 MiB exactly took 1,568 MiB to restore.

## Counting

The allocator keeps one signed count for each thread, and the wrapper of users' kinds reads it around each call. Tokens and
queue pages are left out, because a writer allocates what a reader frees. Built-in kinds are not judged.

The count alone would fail jobs falsely, in two ways. A vector that doubles holds up to twice what it has touched: the
restored cube counts 1,024 MiB. And memory that is handed to another thread is never subtracted. So a count is believed only as far as
the worker has resident memory that nothing else has reserved, measured after free memory has been given back. Reviews come each time that
the count gains an eighth, and once a second. A first version failed the cube falsely, by taking the copy
that a checkpoint had just made for its heap.

Looking between calls cannot stop one firing that allocates a gigabyte. An allocator may not unwind, and a thread that was parked would
keep its heap for ever. So the allocator returns null, and the abort is reported like any other crash. It does that only past twice the
declaration, and only if the block would not fit under the cap.

## Restoring

Serde distrusts a stored length, so a restored vector doubles its way up. The last doubling held the stored bytes, the old block and the new
one. A large block is now moved a mebibyte at a time, and the old pages are dropped as it goes. That helps any vector that grows, and needs nothing from the kind.

A light checkpoint serialized a state before it asked for room, even while a durable checkpoint's copy was on its way to the store. It
is now given up first.
