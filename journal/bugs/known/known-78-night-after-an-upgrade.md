# An unfinished observation did not resume after an upgrade

**Found by** a review of the known limits (by a model).

**How it showed.** A night of df82f81 stayed paused on the new workers, since seven of its kinds had new versions. Following drifts would have done the same to nights of 665b144.

**Cause.** A state was never given to another version. Converting it is not enough: sinks and readers are ahead of a checkpoint, so the restored processes must first write the old release's very bytes again.

**Fix.** Each earlier version has a kind that stands in for it, such as `gain_solver@2` (`process/src/earlier.rs`). It converts the state, and works as that release did. The leader then changes its setting
`upgraded`, which takes effect just beyond the replay, like any `set`. Stages go one at a time, since a step of the replay counts blocks in one and integrations in another.

**What was ruled out.** Replaying with today's code and flagging the seam: a pulse or a verdict that came out otherwise would put the dumps out of step for good. Keeping the old code for the whole night: its fluxes can be wrong, unflagged.

**Test.** `operator/observation_does_not_resume_after_an_upgrade`, `science/upgraded_night_is_whole` (also run by hand with 665b144), `science/upgraded_live_night_goes_on`, and `earlier_versions_save_their_releases_bytes`.
Seven more whole nights of the two releases, with the stand-ins in place, were the same in every sink.

**Cost.** About 400 lines of old solvers, which may not change by a bit. An integration or so after what was saved is still the old release's.

**Limits.** A night of df82f81 keeps its network. It has no `summed` sinks, so only the products flag unsolved gains, and an input that ends early still spoils its last integration. `aligner` and `recording` have no old code: a replay of the
last block, or of frames that today's reader places otherwise, fails its checksum. Nights of 82c55b8 have no stand-ins, and stay paused.
