# No Python job of df82f81 could be submitted again

- **Found by:** A new tester (a model), who was given the fixes to Python stages to break.
- **How it showed:** It was refused as a different network.
- **Cause:** The default `state_bytes` came from the new pickle's size, and inputs were reordered against outputs.
- **Fix:** The default is measured as it was, and inputs and outputs are each reordered only among themselves.
- **Test:** `tests/bugs/clients/python_job_of_earlier_build_cannot_resume.py`, which builds df82f81.
- **What failed, and what is left:** The claim that sorted ports pack as before had not been tried. A stage whose ports, shared
  arrays or needed packages do change is still another network; the changelog has the step.
