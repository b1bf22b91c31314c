# T-381: a delayed initialization or deletion discards a share group's state

- **Found by:** an independent test of other systems' incidents, and one of the promises.
- **Symptom:** an InitializeShareGroupState that arrived after its retry and a coordinator's move delivered accepted records again. Such a DeleteShareGroupState stopped the group for good.
- **Cause:** a repeated initialization was recognized by an offset that no load restored, and a deletion has no epoch.
- **Fix:** a request that would discard state is refused once, and applied when it is repeated on the same connection. The sender confirms its leadership in between. See [the decision](../../decisions/coordinators/share-state-order.md).
- **Cost:** a reset or deletion takes one more round trip, and about 2 s under a stock group coordinator, whose retry waits for its backoff.
- **Test:** `ShareStateTest.keepsTheStateAfterDelayedInitializationsAndAFailover` and `deletesOnlyTheStateForWhichItsConnectionWasRefused`, and the simulator's `group-states`.
