# C-400: checks that a bug of Towline could pass

- **Found by:** an independent review of the checks that were relaxed after failing runs of 0.4.0.
- **Symptom and fix:**

| Check | It accepted | Now |
|---|---|---|
| `RecordCheck`, undecided retries | A Towline leader's refusal, if a stock broker had led earlier | It fails |
| `RecordCheck.locateLateRetry` | A wrong offset from any broker, if a stock broker had led | Only if all brokers are stock. [R-14](../replication/R-014-deleted-divergence.md) is fixed under Towline leaders |
| `ShareCheck` | Every violation, also a skipped record, if any broker was stock | Redeliveries only, if all brokers are stock |
| Every exemption | A count without a cause | It names a `StockBug` |
| `AdminOperations.applyChange` | Any duplicate error, which hid a change that ran twice | Only after a timeout or a closed connection, or beside a stock node |
| The upgrade tests | A skip without the previous release, also in CI | `Prerequisites` fails them with `CI=true`, and `.ci/run` completes a shallow clone |
| The tests of ten known bugs | A skip if the bug did not show | They fail. The eight scripts showed their bugs in 24 of 24 runs on an overloaded machine. Q-13 had always been skipped, because the build moved the witnesses that its script deletes |
| `GroupFeatureUpgradeTest` | It had lost the refusal of a new, empty broker | Restored |

- **Kept:** a stock leader's first end offset of an epoch may be low by any distance. The reply names its broker, and a follower's high watermark has no lower bound after a restart.
- **Test:** `ReportTest.allowsStockToConfirmALateRetryWithAnotherOffsetOnlyIfItIsStored`.
- **Cost:** a mixed run fails if a stock leader gives a stock follower R-14's answer, since the history does not name the broker that acknowledged a record.
