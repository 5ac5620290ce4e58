# Dead workers

## Records

With 1,000 records of dead workers and 10 running ones, a leader's crash stalled a job for 19 s. The new leader chose dead workers as relays, waited for those
relays, and then reported most running workers as dead.

A record now stores when its worker died: after 2 s without a session, unless another meta node reaches it. A new term does not wait for such a worker,
prefers other relays and probes it last. It still announces itself to it. In the same case, three epochs followed each of two crashes within 1.8 s.

The first fix still took 6.5 s in the simulator: a group with one running worker relays nothing, and so never counted as reached.

A record is removed an hour after the death. A draining worker's stays, since it keeps that worker out of service after maintenance. Nothing is removed in a term's
first 10 minutes, so that an outage of the whole cluster removes nobody. A day would be easier for operators to notice, but the following wait would be as long.

## The holders of a job's version

No leader knows which dead worker had a shard. So a job whose warm start or baseline lacks one waits while any worker is dead, for at most an hour, and fails
2 minutes after the last has returned or been removed.

| Option | Verdict |
|---|---|
| A timeout of 5 minutes | Tried: every queued job waited again for a shard that was lost for good |
| Wait until `--deadline` | Some worker of a spot fleet is always dead, so a lost version would be reported a day late |
| **Wait for an hour, and let the jobs of other models pass after a minute** | Chosen. A job that has trained does not yield, since it would lose its checkpoint |

Queued jobs that need the same versions continue the wait of the one that has just failed. Each used to wait its own 2 minutes, which the simulator found as a job that did not end.

Holders that reach the meta nodes but no other worker are not absent. After 10 s without progress, a meta node copies their shards, and the ingest fetches them there.
Failing the job after 90 s was built first, and dropped: the simulator rightly accepts no failure for a fault that ends.
