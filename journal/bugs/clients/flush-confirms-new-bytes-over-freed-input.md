# `Feeder.flush` confirmed new bytes that fell on freed input

**Found by** an independent tester (a model).

**How it showed.** A restarted producer forgot `offset`, and the job had freed the old input. Twenty flushes of other bytes returned, and none of them was stored.

**Cause.** Of freed bytes only checksums of stretches are left. The feeder told how far it had read as accepted, though the stretch's sum could not be compared yet.

**Fix.** It tells which part is undecided, and `flush` raises `BadInput` within that, unless an `offset` was stated.

**Test.** `clients/flush_confirms_new_bytes_over_freed_input`.

**Cost.** A producer that repeats its stream from 0, and flushes on the way, must now say `offset=0`. Making `flush` wait was rejected: that producer would wait for itself.
