# A replay was not compared with what an ended reader had read

- **Found by:** It was a known limit (K38). A developer (a model) showed it with real shards, in `shard/tests/lives`, and not on whole programs.
- **How it showed:** A stage that is not deterministic wrote other tokens in a new life, and nothing noticed. A fork's branches can then save different tokens.
- **Cause:** There were three ways.
  1. A reader that a floor had restored as over told a new life of its writer how far it had read, but gave no sum.
  2. A writer ignored an ended reader's sum if it had already written past it, when the attachment came.
  3. Floors that were restored together could have an ended reader ahead of its writer, which was then closed at once.
- **Fix:** The reader gives the sum that its floor has. The writer compares it as long as no later token has left its queue. In a job with users' code, the leader refuses floors with such a pair behind a fork. The durable checkpoint is past that ending.
- **Tests:** `it_is_caught_by_a_reader_that_was_restored_as_ended_too`, and `floors_of_users_code_are_refused_if_a_branch_has_ended_ahead_of_its_writer`.
- **Cost:** Such a job restarts from its checkpoint if it fails after a branch's floor has ended, and before its writer's floor has passed that.
