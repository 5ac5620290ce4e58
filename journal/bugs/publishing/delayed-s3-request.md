# A delayed S3 request changed a complete output

**Found by** an independent tester (a language model), with a proxy that executed a request after its sender had gone.

**How it showed.** A repeated export lost a part to its own late DELETE, or gained a part of the model that a killed export was writing. A slow copy set `latest.json` back.

**Cause.** An export deleted names that it then wrote, and reused a prefix for other content. The copy was fenced only by deleting its source, which the server had already read.

**Fix.** An export deletes no part, and reserves its prefix with a claim, as a publication does. The copy to `latest.json` has `If-Match` or `If-None-Match`, which
`s3_http_client.cc` adds because Arrow cannot. A server that answers 501 gets an unconditional copy. On such a server, or one that ignores the header, no client can prevent the late write.
The claim of a ranking table covers its options but not the content of `--exclude-rated`, so a late part can still reflect that input's earlier content.

**Cost.** The prefix of an interrupted export takes no other model, which `train` knows only after training. Without `s3:DeleteObject` an empty claim remains.

**Test.** `test_delayed_requests_do_not_change_a_complete_export` and `test_a_slow_copy_does_not_move_latest_back`. The simulator now injects faults between a copy's read and its write.
