# Hosts that returned got no replicas

**Found by** an independent tester (a language model).

**Symptom.** A job started while two of three hosts, with three workers each, rebooted. After their return all replicas stayed on one host, with `under_replicated` 0, and that host's crash lost every epoch.

**Cause.** The ring took further workers only when it lacked workers, never when it lacked hosts or racks.

**Fix.** While a host has more than a third of the ring's positions (with three replicas), they go to idle workers of hosts that have fewer. A position that shares
its rack with a neighbour goes to an idle worker of another rack. The old replicas stay until the new ones
are in sync, and `under_replicated` counts the segments meanwhile.

**Cost.** Copies of the moved replicas. With more workers than stripes, a large or fast host gives positions to slower ones. The search over racks is greedy, so a longer ring may keep some segments in only two.

A second tester found that a ring of five kept a segment in one rack, since a move had to remove all of a position's conflicts. It now only has to lower
them (`SharedRack.NoSegmentOfAnOddRingStaysInOneRack`).

**Test.** `SharedHost.HostsThatReturnGetReplicas` and `SharedRack.RacksThatReturnGetReplicas`.
