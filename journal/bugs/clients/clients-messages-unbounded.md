# A command's standard error was kept in memory without limit

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** 600 MiB on a worker of 256.
- **Cause:** It went to a file in memory that nothing trimmed.
- **Fix:** The watcher frees all but its last 64 KiB every 10 ms.
- **Test:** `tests/bugs/clients/command_messages_pass_the_memory_cap.py`.
