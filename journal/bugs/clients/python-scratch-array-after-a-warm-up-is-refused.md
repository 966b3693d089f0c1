# A sound Python stage is refused for its scratch space

**Found by** an independent tester (a model). The check of what `start` keeps outside its state caused it.

**How it showed.** A `start` that throws random numbers away and then keeps an `np.empty` is refused as drawing from a global generator.

**Cause.** NumPy gives `np.empty` the freed draws' memory, so the array does follow the draws.

**Fix.** While the check compares instances, `np.empty` and `np.empty_like` give zeros. A table of draws still differs.

**Test.** `clients/scratch_array_after_a_warm_up_is_refused`.
