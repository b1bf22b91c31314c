# A second clock from another host

**Problem.** State expired by the earlier of the broker's and the active controller's clock ([R-15](../../bugs/replication/R-015-follower-clock.md),
[T-43](../../bugs/transactions/T-043-wrong-clock-expires-state.md)). If both run on one host, that is one clock. With that host 2 hours ahead and a retention of 1 hour,
0.3.0 deleted 100 of 100 fresh records on real processes. All remain now, and expired ones are still deleted.

| Option | Result |
|---|---|
| The last timestamp that another controller wrote to the metadata log | Not built. A snapshot removes it, and a sole voter has none |
| Followers send their time in Fetch | Not built. It overloads another field on the data path, and a sole replica has no follower |
| Ask a peer only if the controller has the broker's host name | Not built. Two containers on one machine have different names and one clock |
| The earliest of several peers' clocks | Not built. One slow clock would stop retention on several brokers for good |
| **One peer at a time, in random order, each minute** | Chosen. It is one short connection per broker and minute, or 17 a second among 1,000 brokers, spread over all nodes |

The request is DescribeConfigs for `towline.status.clock`. `ClusterAction` suffices for it, so it needs no new ACL. A sample is continued by the local monotonic clock.

**Waiting.** A broker without a sample expires nothing, but only if the peer is more independent than the controller. Otherwise a stopped peer would halt
retention on a broker whose controller already provides another host's clock.

**Stored times.** Coordinators store the latest time, so that a slow clock does not make new state look old. Clients see that time, for example in the duration filter of
ListTransactions. It therefore includes the peer's clock only under the condition for waiting; otherwise one fast broker would affect every coordinator in turn.

**Steps.** Expiry also omits the local clock's forward steps within the retention period of the data in question. Omitting a step for good would stop retention on a host that
boots with a slow clock, and one fixed period would either be shorter than some retention or fill the disks of short ones. It applies even if a peer agrees, since that may be the same machine.

That alone only postponed the loss of records from producers with right clocks ([D-582](../../bugs/storage/D-582-step-expires-later-records.md)). So a segment ages by a stepped clock only if its greatest timestamp is
ahead of the earlier clock by over 1 hour, or the retention period if that is less. That margin covers a producer that is slightly ahead. One decision for a whole log would fail, since a marker has the broker's
time. A file's modification time would do too, but costs a `stat` for each segment, and compaction changes it. Neither was built.

**Limits.** A sample from a third process on the same machine, under another host name, adds nothing for that minute. Stock and 0.3.0 report no clock.
