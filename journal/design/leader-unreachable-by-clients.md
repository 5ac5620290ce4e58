# A leader that clients cannot reach

An independent tester (a language model) dropped the clients' packets, or all new TCP connections, on the leader's host. `submit` exited with code 3 while
the four followers were ready. The leader still reached etcd and the workers, so it kept its term. Release 0.6.0 only documented this.

| Option | Verdict |
|---|---|
| Resign on a client's report | One client with a broken link could end every term |
| Followers forward every request | A client asks all meta nodes after 200 ms, so the leader would get each long poll five times. A late copy of a drain could follow its undo |
| **A follower forwards on request** | Chosen |

A follower's 503 names itself and its leader. Once every address has failed or replied, and none is that leader, the client asks one follower at a time to forward to it.
The follower first checks the client's token for the route. It gives up when the client does, or when another node leads.

**Cost.** None while the leader is reachable. If its packets are dropped, each request first waits 2 s for a connection.

**Limits.** A leader without a catalog announces itself to no follower, so `cluster create` and `cluster restore` need the leader itself. A host that drops all new connections drops a follower's too.

**Tests.** `test_forwarding.py` and `ApiClientTest.AsksNoFollowerToForwardWhileTheLeaderHandlesTheCall`.
