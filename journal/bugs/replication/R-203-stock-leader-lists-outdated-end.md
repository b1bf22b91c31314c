# R-203: a stock leader lists an outdated or decreasing end offset (open)

- **Found by:** independent tests, and the mixed variant of `RandomFaultTest` [under load](../../checks/chance-failures.md#randomfaulttest-under-load). The fault harness only counts these answers of a stock broker.
- **Symptom:** ListOffsets succeeds with an end offset below an acknowledged record, or below an end offset that was listed before.
- **Causes:**
  - Stock does not [confirm its leadership](../../decisions/replication/leadership-confirmation.md). A leader that is cut off answers from its own log after its successor has acknowledged records. An all-stock cluster does the same.
  - A new stock leader reads its high watermark before it checks that this has reached the start of its epoch. If a follower's fetch comes in between, one response is outdated: 1,857 after 1,907. That was seen once.
- **Why no fix exists in Towline:** Both answers pass only between the client and the stock broker. A leader that is cut off gets no message from Towline, and holds no lease that could expire,
  so the controller could only elect no successor, which ends failover. The race needs only a follower's fetch, without which the high watermark never advances.
- **Workaround:** Let a Towline broker lead. It answers NOT_LEADER_OR_FOLLOWER.
- **Expected to fail:** `known-bugs/mixed/run stock-leader-lists-outdated-end`, for the first cause. The race is between two threads of stock, and has no deterministic test.
