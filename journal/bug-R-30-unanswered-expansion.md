# R-30: an unanswered ISR expansion blocks writes under a stock controller (open)

- **Found by** an independent test of the fix of [R-4](bug-R-4-delayed-isr-expansion.md), which caused it.
- **Cause.** The leader counts a proposed member until the partition epoch rises, and an ISR of one cannot raise it under a stock or 0.2.0
  controller. With `min.insync.replicas=1`, `acks=all` waits until the follower returns.
- **No fix yet.** Forgetting the proposal reopens R-4, which loses records.
- **Test.** `KnownBugsTest`, case `unanswered-expansion-blocks-acks-one`.
