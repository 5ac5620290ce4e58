# A glob after --validation was trained

Found by an independent tester (a language model).

**Symptom.** `--validation test/*.csv` trained 1,037 of 1,383 held-out pairs, and `--with-ratings stars/*.csv` trained dislikes as plays.

**Cause.** Each option takes one location, so the other files of the glob were INPUTs.

**Fix.** An INPUT directly after such a value has two readings and is refused, unless it is the only INPUT. Letting the options take several values
was rejected: `--validation v a b` would then hold out `a` without an error.

**Test.** `test_the_files_of_a_glob_after_an_option_are_not_trained` in `tests/cluster/test_input_layout.py`, which failed before.
