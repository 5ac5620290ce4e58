# A long poll missed the start of a core start

Found by a developer (a language model).

**Symptom.** `test_holder_of_the_core_dies_with_another_node` failed once, since it learned of `epochs_planned` only after the core's pass.

**Cause.** That field was not part of the status's `revision`, so the poll returned only at its timeout.

**Fix.** It is now. The test is unchanged.

**Test.** That test, if the core takes under a second.
