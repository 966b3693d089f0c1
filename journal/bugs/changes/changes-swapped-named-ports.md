# A mend crossed two channels whose named ports a new build had swapped

Found by an independent tester (a model).

- **How it showed:** It was a known issue. With both channels between the same two processes, each reader got the other's waiting tokens, and states referred to the wrong port.
- **Cause:** The check asked the new build for the old network's ports. So it saw what a parameter changed, but never what the build did.
- **Fix:** A stored graph has a checksum of each port's name. A mend, or `--accept-new-build`, is refused if one has another number.
- **Test:** `a_new_build_may_not_swap_named_ports` in `crates/client/src/mending/tests.rs`.
- **Cost:** 12 bytes for each channel. A build that only puts a new port first was mended rightly, and is now refused too, as the manual said.
- **What is left:** The graph of a job from df82f81 has no names, and nothing else records them, so its first mend goes by numbers.

Expected to fail, for what is left: `a_new_build_may_not_swap_named_ports_in_a_job_of_the_first_release`.
