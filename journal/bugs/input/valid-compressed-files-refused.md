# Valid Zstandard and bzip2 files were refused

**Found by** two independent testers (language models).

| File | Cause | Fix |
|---|---|---|
| Zstandard with a skippable frame first, as `pzstd` writes, was "binary" | Its 16 magic numbers were unknown | They select Zstandard |
| bzip2 with an empty stream between two others gave an internal error | Arrow's `CompressedInputStream` does not reset a decompressor that finished without output | `TextStream` calls Arrow's decompressor itself, and resets it after each stream |

**Test.** The cases `skippable Zstandard frame` and `empty bzip2 streams` in `test_input_files.py`.
