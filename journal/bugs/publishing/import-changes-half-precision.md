# An import changed the factors of a 0.1.0 model

**Found by** independent testers (language models). The backup of such a version came back with other factors and another digest, without a warning.

**Cause.** The import rounded half-precision rows to the fixed-point format.

**Fix.** It stores them in the half-precision shard format, which every reader still supports. A factor that is exact in neither format is refused as damaged.

**Cost.** Such parts are read twice.

**Test.** `test_half_precision_factors_are_imported_exactly`.

**Still open.** A flipped sign in a directory of 0.1.0 to 0.3.0 is accepted. The result is a valid row, and nothing there covers it: those releases wrote no page CRC and no statistics
for `features`, and the digest includes optimizer state that the directory omits. Refusing all such directories would make old backups useless. The expected failure is
`test_a_flipped_sign_in_a_directory_without_checksums_is_refused`.
