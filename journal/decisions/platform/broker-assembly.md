# One assembly of the broker

**Problem.** A design review found that the server attached its safety checks through setters with permissive defaults. The simulator repeated the wiring and omitted the
metadata check, the controller's clock and the retention limit. It also bypassed `ProduceEndpoint`, since handlers took their thread from Netty.

**Decision.** `BrokerCore` builds the replicas, coordinators, forwarder and lifecycle from a `BrokerEnvironment`, and the checks are constructor arguments. A request has a `Scheduler`,
which `QuorumLink` and `CoordinatorEnvironment` extend too. The admin APIs and quotas stay in `BrokerServer`, because they use listeners and real time.

The 670 fixed seeds of the four cluster scenarios passed at the first run on this assembly.

## The guard of retention and compaction

Four callbacks decided whether a log may lose records, and each allowed it by default. One `CleanupGuard` per store replaces them, and denies by default.

| Option for compaction's query of the quorum | Result |
|---|---|
| Block the store's thread for up to 2 s, as in 0.3.0 | The simulator has one thread, so the query could never complete |
| Query before every round | Not built. Every store would query every 15 s, also with nothing to compact |
| **Query at the first pass that is due, defer that pass, and run another round at the result** | Chosen. The second round covers only the records that preceded the query |
