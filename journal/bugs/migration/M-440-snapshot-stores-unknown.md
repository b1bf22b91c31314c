# M-440: a swap lost a group config and corrupted an ACL

- **Found by:** an independent test of swaps and rollbacks.
- **Symptom:** A group config that was set beside a 3.9.1 node was missing on that node after its swap, for good. A TwoPhaseCommit ACL returned from 4.0.2 as operation 0, which the Java client cannot describe.
- **Cause:** Those releases lack the resource type or the operation, and their snapshots store UNKNOWN.
- **Fix:** The controller refuses both while a registered node lacks them. Loading a snapshot [restores the original value](../../decisions/controller/values-that-stock-lacks.md), which covers a rollback and a second swap.
- **Cost:** No group config beside 3.9, and no such ACL beside 3.9 or 4.0. A copy that 0.4.0 had left damaged regains the ACL, but [not the config](M-721-upgrade-restores-deleted-config.md).
- **Tests:** `ConfigRulesTest.enumValueIsRefusedWhileARegisteredNodeLacksIt`, `UnknownValuesTest`, and `StockSnapshotTest` on each stock release.
