# One dead name server of two shut the store

- **Found by:** A tester (a model).
- **How it showed:** Each look-up took 5 s and succeeded. A restarted worker saved nothing in 45 s, and `status` exited 1.
- **Cause:** The 2 s for connecting covered the look-up, for S3 and etcd alike, and each try began another.
- **Fix:** `store/src/names.rs` has one look-up at a time for each name, which outlasts its caller. A name's first answer is awaited outside the limit. After that, a new connection waits 0.1 s for a fresh answer, and otherwise takes the last.
- **Test:** `guards/dead_first_name_server_shuts_the_store`, and `a_slow_look_up_outlasts_its_call_and_the_last_answer_serves_meanwhile`.
- **Cost:** A process keeps a name's last address while look-ups fail, even if the name was withdrawn. With a slow name server, one try goes to a server's old address. Each look-up takes a thread for its length.
