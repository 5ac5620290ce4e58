# An empty list brought every deleted user back

**Found by** an independent tester, a language model.

**Symptom.** A failed export left a list of 0 bytes, and the night trained and published all deleted users without a warning.

**Cause.** An empty list is valid before the first deletion, and nothing compared it with the previous night.

**Fix.** Ingest fails if the list is empty or only a header while the previous version excluded a user. For `train` that version is the warm start, and for `refresh` the model.
A check of the gate was rejected, since its candidate would store those users. A list that is only truncated is not noticed: the version keeps no ids to compare it with.

**Cost.** The night on which a list rightly turns empty needs the option omitted, or one old id kept.

**Test.** `test_an_emptied_list_brings_no_user_back`.
