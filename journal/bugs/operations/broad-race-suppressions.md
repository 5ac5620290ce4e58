# TSan's suppressions could hide dsgd's own races

Found by an independent reviewer (a language model), by reading the code.

**Symptom.** No race was seen.

**Cause.** `race:LIBRARY` matches any frame of either stack, so it also covered dsgd's code when Arrow, Parquet, OpenSSL or protobuf called it.

**Fix.** `called_from_lib` ignores only the libraries' own calls. It revealed no race.

**Test.** `make test-thread`.
