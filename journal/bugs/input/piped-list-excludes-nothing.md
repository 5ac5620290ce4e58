# A list on a pipe excluded nothing

**Found by** an independent tester, a language model.

**Symptom.** `submit --exclude-user-file /dev/stdin` trained and published the listed users, and `--exclude-file` did the same with items. A named pipe hung `train`.

**Cause.** Each worker opened the name, and read its own empty input. `train` opens the list twice.

**Fix.** The client refuses a pipe, a device or a descriptor's name for a cluster. A job opens its list without blocking and reads only a regular file, which covers HTTP and `train`.
Sending the content with the request was rejected: a list may exceed what etcd holds.

**Cost.** `/dev/null` is no longer an empty list for a job. A query still reads a pipe.

**Test.** `test_a_pipe_serves_only_a_query`.
