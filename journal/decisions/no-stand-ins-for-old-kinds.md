# An unfinished job whose kinds have changed pauses

**Problem.** Stand-ins such as `gain_solver@2` kept superseded algorithms, so that a night could outlive an upgrade: nine in
`radio`, and `recording@2`. They reached into the leader, the ledger and the client, and the fixes to the gains and the search would have
needed four more. d23b0ef has that design; a77a7eb3 deletes it.

**What replaces it.** The job pauses, and its cause names every changed kind. `reference --changes` refuses its status by name, which also
ends a wrong guess about how df82f81 had padded short recordings.

**Wrong guesses.**

- *That a pause already named the kinds.* It did not. A trial with d23b0ef's binary showed that, and `unlike.rs` now names them.
- *That old `upgraded` changes were harmless.* They made every mend fail with "an earlier `kahn set` no longer fits". A change
  no longer follows a process that starts afresh as a kind with none of its settings. `stored/d23b0ef.tar.gz` is such a store, without its log's reserve.
- *That `--mend --afresh` would carry any such job on.* It does for a job that stands at its checkpoint. It cannot for an observation,
  for two reasons, each a guard against a wrong answer. A solver or a verifier that starts afresh believes that it is at the start of the night.
  And the sinks of a killed night have saved beyond its checkpoint, so only the old code can write those bytes again.

**Options for observations** (reasoned, not built).

| option | why not |
| --- | --- |
| give a fresh solver its position | the sinks are still ahead |
| skip the check of replayed bytes | sinks are ahead by different amounts, so saved gains would not be those that the saved visibilities were divided by, and candidates would not match their dumps |
| keep the old behaviour behind parameters | that is a stand-in by another name |

**Chosen.** A new night under another name starts at the second that the old one had reached, and reads the samples that the old workers kept.
It costs two uncalibrated integrations. In the trial, 756 of 768 weights were set in both nights for the blocks that they share.
