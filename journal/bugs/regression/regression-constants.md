# The first way of keeping a state's constants gave wrong answers

- **Found by:** A new tester (a model), who was given the fix to break.
- **How it showed:** A mend set a total back to 0, and turned one source of a catalogue into its neighbour. A restore cut a helper from its scratch array. The 1,200th
  antenna of a list was still copied. A thousand linked objects took 32 s, and states were three times as large.
- **Cause:** It saved both the place and the attributes, wrote those over the stage's own object, and took a lossy checksum as proof that nothing had changed. Items of a dict
  were known by number.
- **Fix:** An object is saved either by place or by value, and nothing is written over. The proof is a whole pickle of each object by itself, and keys are names.
- **Test:** In `tests/bugs/clients`: `mend_resets_an_object_taken_for_a_constant`, `mend_turns_a_constant_into_its_neighbour`, `restore_cuts_a_constant_from_its_scratch_array`,
  `restore_copies_a_constant_of_a_long_list`, `linked_constants_take_quadratic_time` and `state_of_constants_outgrows_its_old_size`.
