# A sound Python stage is refused for its scratch space

**Found by** an independent tester (a model). The check of what `start` keeps outside its state caused it.

**How it showed.** A `start` that throws random numbers away and then keeps an `np.empty` is refused as drawing from a global generator.

**Cause.** NumPy gives `np.empty` the freed draws' memory, so the array does follow the draws.

**Fix.** **Open.** The check cannot tell that array from a table of draws. It is kept, since the bug that it stops is a wrong answer, and this one is a refusal.

**Test.** `clients/scratch_array_after_a_warm_up_is_refused`, which is expected to fail.
