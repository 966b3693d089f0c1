# A mend moved keys among users' stages behind a fork

- **Found by:** It was a known limit. A developer (a model) showed it on 354aa458.
- **How it showed:** Two Python stages read all keys from a `fork`, and each counted its own. A mend changed the hash in both, or before the fork. It exited 0, and every total was split.
- **Cause:** Only a `filter` straight after a fork counted as picking keys.
- **Fix:** So does a user's stage or sink, also behind a line of built-in stages. A key can move only if two of them get other code, settings or input, so a mend of one alone needs no word.
- **Test:** `clients/mend_moves_keys_among_stages_behind_a_fork`.
- **Cost:** Stages that each read everything look the same, so such a mend needs `--keep-state` for them too. That includes any rebuild of two Rust stages on one fork.
