# What `start` drew onto `self` changed at a move

**Found by** a tester (a model) who was asked to break [the check of seeds](../clients/start-that-takes-a-matrix-logarithm-is-refused.md).

**How it showed.** A script seeded NumPy at its top, and `start` kept a draw on `self`, first used at the hundredth firing. After a move the job used another, with exit 0.

**Cause.** Only the states of the trial starts were compared.

**Fix.** Attributes, globals and their arrays are compared too. One that also differs after the same draws, as scratch space may, is not blamed.

**Test.** `core/table_that_start_draws_changes_at_a_move`, and `test_a_start_may_not_keep_an_unseeded_draw_on_self`.

**Cost.** Up to 32 more starts at submission, if `start` draws unseeded and leaves something that differs.

**Limit.** Read-only arrays, objects of installed packages, and all but the beginning of large values are not looked into.
