# T-47: with a fast controller clock, a coordinator's move restarted a transaction's timeout

- **Found by:** an independent test of the coordinators' fixes.
- **Symptom:** with the controller 10 minutes ahead and three restarts, a 20 s transaction committed after 49 s.
- **Cause:** the fix of [T-43](T-043-wrong-clock-expires-state.md) took the start from the later of two clocks, and the elapsed time from the earlier one.
- **Fix:** an open transaction's record has its start by both clocks. A successor subtracts the later start from its later clock and the earlier from its earlier one, and takes the age that is
  nearer to zero. With one wrong clock, the other age is exact, so no transaction is aborted early.
- **Test:** `TransactionCoordinatorTest.keepsTheDeadlineAcrossMovesWithOneWrongClock`. On real processes, that transaction was aborted after 20 s.
- **Cost:** the earlier start replaces an open transaction's time of last change, which no release reads. A clock that is wrong for only one of the two coordinators, by less than twice the age,
  still delays the abort by up to its error: the ages `a - e` and `a` look like `b` and `b + e`. With two wrong clocks, an abort can be early.
- **Of the same kind:** offsets and ids expire late by a clock's error, which loses nothing.
