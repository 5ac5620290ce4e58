# A no-break space made a second id

**Found by** an independent tester (a language model).

**Symptom.** Spaces around a CSV field are ignored, but U+00A0, which a copy from a web page leaves, gave another user without a message.

**Fix.** An unquoted id that starts or ends with one fails the job, unless it has `--literal-ids`. Removing it silently would change the ids of existing models.

**Test.** "no-break space after an id" in `test_input_content.py`.
