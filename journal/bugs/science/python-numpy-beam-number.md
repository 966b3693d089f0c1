# A NumPy beam number spoilt a filterbank's header

**Found by** an independent tester (a model). df82f81 has it too.

**How it showed.** With `beams=np.unique(...)`, `ibeam` took eight bytes, and a reader gave shifted data.

**Cause.** The header packs whatever is no Python `int` as a double.

**Fix.** `write_filterbanks` takes each number's `operator.index`. A search for the same mistake found `Job.set`, which raised `TypeError` for NumPy's numbers and now takes them.

**Tests.** `science/numpy_beam_number_spoils_the_filterbank` and `test_a_setting_may_be_a_numpy_number`.
