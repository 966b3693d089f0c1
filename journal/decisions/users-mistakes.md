# Mistakes in users' stages

## The problem

Small kinds with ordinary mistakes gave wrong answers with exit 0 at 82c55b8.

| mistake | right | got |
| --- | --- | --- |
| two fields of a state swapped by a rebuild, and the job resumed | 256,000 | about 217,000 |
| a count kept in a `#[serde(skip)]` field, reset by a balancing move | 42,338,825 | about 40,000,000 |
| a file sink run for a second job | `1 3 5 7` | `1 3 5 7 4 5 6 7` |
| `skip_serializing_if` in a state | a restore | no checkpoint could ever be restored |

`Trial::check` caught the second and the last already, but only for a user who wrote that test.

## Which code is the same code

| option | verdict |
| --- | --- |
| `VERSION` alone | it is what failed: nobody raises it for a change that looks harmless |
| a hash of the state's schema | it sees the swap, but no change in `fire`, and states would need a new derive |
| the ELF build id | it exists only if the linker was asked for one |
| **the executable's length and CRC-32** | chosen. It errs only by refusing, and `--accept-new-build` is the way on |

With a 42 MB executable, `submit` took about 0.1 s of CPU with the fingerprint and 0.02 s without, in one run each. It is computed only
when a user's kind is involved. The log holds one for each kind, so that a kind in another language can bring its own.
Built-in kinds go by `VERSION`, or no job could outlast an upgrade. Jobs from before fingerprints have none, and take that of
the binary that next submits them.

## A field outside the state

Only the last of these was built.

| option | why not |
| --- | --- |
| `fire(&self)` | it finds the mistake at compile time, but breaks every stage ever written |
| compare the struct's bytes after `open` and at a checkpoint | a `BufReader` and a database connection change their bytes rightly, and the manual allows both. It also reads padding |
| run a restored twin beside each process for good | it doubles the cost, and the count above shows only when the input ends |
| **a short trial on the real first tokens** | chosen |

A trial judges output, so it accuses no kind whose caches are harmless. It ends the inputs early, which draws out totals that are
written only at the end. It runs twice plainly and once with two restores, so `HashMap` order fails as well. Both the count and a
`HashMap` stage now fail 0.5 s into the job, by name.

Any start of each input is a fair trial. So tokens are copied from the queues as they pass, by a wrapper around `Process`, and the
engine knows nothing of it. Trusted kinds have no wrapper and pay nothing.

A trial must never write to the real output. A kind that defines `sync` has none, and Rust cannot ask whether a method is defined, so
the default methods set a thread-local flag. A kind that declares over 8 MiB has none either. Dropping the real instance to make room would
reset the very field that a trial may have missed.

What it misses: those kinds, and a field that first matters after 2,048 tokens. Such a field still resets at a move, and is noticed
only if it makes a replay differ.

## How a process starts

`Kind::start` is a new method, so that `open` keeps its signature. Two traps showed up:

- A sink that has ended is still built when its job recovers, perhaps with no checkpoint. Told `Fresh`, it would delete its
  complete file. It is now dropped unstarted.
- `Trial::check` started one more process only to ask whether it edits in place, and that emptied the example's file. The
  example's own test caught it.
