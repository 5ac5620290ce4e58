# A backup waited for a leader that had lost power

**How it showed.** A client submitted jobs and took backups while all nine machines of a cluster lost power every 20 s. One `cluster backup` with a timeout of 120 s then waited for six minutes, until we ended it, beside a healthy cluster.

**Cause.** The leader's machine lost the connection without sending a packet, and the same node led again after its restart. The client only waits on that connection, so nothing reset it,
and the other nodes replied as followers. A backup or restore allows four times `--cluster-timeout` for the reply, and then fails as `unavailable`.

**Fix.** Every HTTP client sends TCP keepalive probes after 3 s of silence. The restarted machine resets the connection, and the call is repeated. A paused process is not affected, since its kernel answers.

Test: `HttpClient.DetectsThatTheServerHasLostItsConnection`.
