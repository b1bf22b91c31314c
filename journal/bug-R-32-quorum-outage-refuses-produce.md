# R-32: during a quorum outage, a replica outside the ISR stops writes (open)

- **Found by** an independent test of the fix of [R-19](bug-R-19-producers-stay-on-deposed-leader.md), which caused it.
- **Cause.** Without a lease, Produce needs a confirmation from every possible successor. Below the minimum ISR, or with unclean elections, that
  includes a stopped replica.
- **No fix yet.** Untried: refuse only if an in-sync follower does not confirm. Undoing R-19 would stall default producers after a single fault.
- **Test.** `KnownBugsTest`, case `quorum-outage-refuses-acks-one`.
