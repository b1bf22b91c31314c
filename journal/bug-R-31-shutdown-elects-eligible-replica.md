# R-31: stopping the last in-sync replica loses its `acks=1` backlog (open)

- **Found by** an independent test of the fix of [R-7](bug-R-7-automatic-minimum-isr.md), which exposes it on two-replica topics with default
  settings: 1 of 21 records remained.
- **Cause.** Below the minimum ISR, a lagging replica stays eligible, and a controlled shutdown elects it.
- **No fix yet.** Untried: leave the partition offline until the stopped leader returns.
- **Test.** `KnownBugsTest`, case `shutdown-elects-eligible-replica`.
