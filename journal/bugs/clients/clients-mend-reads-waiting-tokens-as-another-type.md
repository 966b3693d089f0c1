# A mend read waiting tokens as another type

**Found by** an independent tester (a model).

**How it showed.** A port went from int64 to float64 while 101 tokens waited, and they were saved as 1.8e-322 and so on.

**Cause.** Only the sizes of the old and the new channel were compared.

**Fix.** The stored graph has each channel's type. A mend that changes it is refused while the channel, or its reader's state, holds tokens. For a graph of an earlier release, the types are worked out from its network.

**Test.** `clients/mend_reads_waiting_tokens_as_another_type`.
