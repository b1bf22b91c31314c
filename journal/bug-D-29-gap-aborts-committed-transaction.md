# D-29: a swap with a missing segment aborts a committed transaction (open)

- **Found by** an independent test of the fix of [D-14](bug-D-14-missing-marker-segment.md), which caused it: 10 of 40 remaining records were readable.
- **Cause.** `MissingMarkers` ignores stock's snapshot and transaction indexes, so it has no saved outcome and writes an abort marker.
- **No fix yet.** Untried: take the outcome from stock's files. Undoing D-14 would serve aborted records again, also without a swap.
- **Test.** `KnownBugsTest`, case `gap-aborts-committed-transaction`.
