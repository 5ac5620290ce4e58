# A leader that clients cannot reach keeps its term

An independent tester (a language model) dropped the clients' packets, or all new TCP connections, on the leader's host. `submit` exited with code 3 while
the four followers were ready. Heartbeats and worker sessions use established connections, and followers do not forward requests.

**Decision: unchanged, since no promise is broken.** The manual requires that clients reach every node's HTTP port, and the HTTP API documents the
followers' 503. P1 to P7 concern acknowledged jobs and committed versions: the leader still reaches etcd and the workers, so jobs continue, nothing is
lost, and the client gets an error.

A leader cannot tell unreachable clients from absent ones. Resigning on a client's report would let one client with a broken link end every term.
Forwarding would be a new feature, and would not reach a host that drops new connections. The manual's table of failures now gives the remedy.
