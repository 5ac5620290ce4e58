# A new local worker got the ports of another

**Found by** an independent tester (a language model). After `config/worker-1` was deleted, `cluster start --workers 4 --base-port PORT` chose the ports of worker-3 and failed.

**Cause.** The offset from the base port came from the number of nodes, which assumed that their ports have no gap.

**Fix.** New nodes skip the ports of configured nodes.

**Cost.** None.

**Test.** `test_a_new_worker_gets_unused_ports_after_a_configuration_is_deleted`.
