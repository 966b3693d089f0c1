# The simulator's check of freed input trusted the product

- **Found by:** A checker (a model), by reading.
- **How it showed:** It didn't. The check skipped a live source with several outputs, of which the simulator had none, and asked the shard whether a closed queue had been used up.
- **Cause:** It replaced one that wanted every ended source freed whole, even if nothing had read it.
- **Fix:** It judges each reader by its queue's head, last token and ending, and wants the least of them freed. The shard tells it only where the head of a closed queue was. Two planted bugs were caught: a closed queue that is never used up, and a source with two outputs that is never freed.
- **Test:** Every seed with a live source, and the drill `a_source_with_two_outputs_is_freed_as_far_as_both_were_read`.
