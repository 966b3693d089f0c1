# A store that once had a link is refused at the next

- **Found by:** A tester (a model), with random backups, moves and links.
- **How it showed:** A store with a linked `objects` was moved with `cp -aL`, and worked after `init --restored --take-over`. Its `objects` was then put behind a new link. Workers and `run` exited 2, and called that "the copy of a link". Nothing is lost, and the message names `init --restored --take-over`.
- **Promise:** Only "a copy of that link can only be read" (CHANGELOG.md).
- **Cause:** `cp -aL` brings the note `objects/link` along. `link::claim` (crates/store/src/link.rs) rewrites it only in folders that are links, so it goes on naming the store that is gone.
- **Test:** `tests/bugs/upgrades/store_that_once_had_a_link_is_refused_at_the_next.py`.
- **Fix:** `claim` also rewrites a note in a folder that is no link. Deleting it would let another store's link take that folder.
