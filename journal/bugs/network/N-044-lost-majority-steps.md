# N-44: steps of "Lost majority" that cannot be followed as written

- **Found by:** an independent test of operations.
- **Symptoms and fixes**, all in docs/operations/recovery.md:

  | Step | Symptom | The step now says |
  |---|---|---|
  | 1 | Stock 4.0.2 did not exit within 90 s of SIGTERM without a quorum | Kill it |
  | 4, 7 | `kafka-configs` of 3.9.1 and 4.0.2 times out on a value of a stopped broker, as does that of 4.4.0 through a broker. 4.4.0 cannot describe a topic through a controller | Which tool does each, or to override the value on the topics |
  | 4, 7 | Below `metadata.version` 3.7 with only stock brokers, no node can take the corrections before they start | Start an empty Towline broker |
  | 8 | A running group would resume at the older offsets after the abort | Stop it first |

- **Cause:** The text. The timeouts are in stock's tools, which address the stopped broker itself.
- **Test:** None in the build. At `metadata.version` 3.6, an empty Towline broker took topic configs and broker defaults on real processes, after a recovery. The changes to steps 1 and 8 were not run.
