# A mend turned an enum's member in a state into another

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** A member added before `KEEP` made the state's `KEEP` a `BLANK`, with exit 0.
- **Cause:** The class was looked up in the new code, and the member by its value.
- **Fix:** Members, and sets of flags, are saved by name.
- **Test:** `tests/bugs/clients/mend_turns_enum_member_into_another.py`.
