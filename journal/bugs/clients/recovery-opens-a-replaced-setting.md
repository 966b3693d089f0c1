# A recovery opened a process with a setting's first value

- **Found by:** Two testers (models), each by itself.
- **How it showed:** A sink's path was changed with `set`, and the old one retired. After a kill the sink connected to the old path, and the job stayed paused. Rust kinds did the same.
- **Cause:** A shard opened, restored and started its processes with the submitted parameters. It heard of changes only once it was ready, and made them at the first firing.
- **Fix:** A process's plan has its logged changes. One that has any is opened only when its snapshot has come, with the parameters of that position. One that has ended is not opened.
- **Tests:** `test_a_restored_or_fresh_process_sees_only_the_value_in_force`, and `tests/bugs/connectors/recovery_connects_with_a_setting_that_was_replaced.py`.
- **Cost:** The plan's message has changed. Such a process's `open` no longer overlaps the fetching of its checkpoint.
