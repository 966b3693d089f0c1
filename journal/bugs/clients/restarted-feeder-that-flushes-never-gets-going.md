# A restarted producer that flushed could not get past freed input

**Found by** a tester (a model) who was asked to break the refusal of bytes that cannot be compared, which had caused it. No release has it.

**How it showed.** A producer resumed at an offset of its own, with the right bytes, and flushed each block. It got `BadInput` at each start.

**Cause.** `flush` refused all bytes within a freed stretch, though a feeder may resume anywhere.

**Fix.** A stated `offset` is taken on trust until the stretch can be compared.

**Test.** `clients/restarted_feeder_that_flushes_never_gets_going`.

**Open.** So `flush` returns for other bytes at a wrong `offset`, and the refusal comes only at the stretch's end or at `close`: `clients/flush_confirms_new_bytes_at_a_wrong_offset` is expected to fail. A part of a stretch cannot be told from its checksum, and both waiting and refusing stop a producer that is right.
