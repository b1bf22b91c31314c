# C-11: the simulated operator ended waits that a log comparison should have decided

- **Found by:** a review of the checks that changed with [R-8](../replication/R-008-diverged-tail-wins.md).
- **Symptom:** with a planted bug that ranks no diverged logs, `cluster` seed 560 passed.
- **Cause:** `DivergenceOperator` elected uncleanly whenever two logs differed above the highest high watermark, also if something proved one tail uncommitted.
- **Fix:** it elects only if none of these decides: an eligible replica, a high watermark beyond the common prefix, a record of the last leader's epoch, or two
  replicas of `lastKnownElr` that lack a tail. It shares no code with the controller. That seed now fails with the planted bug. Without one, 8,000 seeds pass, with 14 such elections.
- **Test:** `DivergenceOperatorTest`, which was deleted with the operator once [the matched epochs](../../decisions/controller/matched-epoch.md) had made it needless.
- **Cost:** none.
- **Why intact disks still get the election:** R-8 shows that the controller has the same answers as with one restored disk, so a controller that elected would fail other seeds.
  That wait is R-8's open part, and has its own expected-to-fail test.
- **Of the same kind:** the operator cannot see the proofs that are only in the active controller's memory. `LogComparisonTest` covers those.
