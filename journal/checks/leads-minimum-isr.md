# Leads about the minimum ISR

| Lead | Source | Verdict | Evidence |
|---|---|---|---|
| A leader forgets its `acks=1` records when a new reassignment target raises the leader epoch | A test of client histories | Already fixed with R-31 | A new epoch counts the whole log as acknowledged: `ElectableReplicaTest.leaderApprovesItsRemovalOnceItsIsrHasItsBacklog` |
