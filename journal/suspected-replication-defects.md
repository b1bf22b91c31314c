# Suspected defects of leases, confirmations and registrations

These were read in the code, not reproduced, and are not fixed.

| Id | Finding | What a fix needs |
|---|---|---|
| U-1 | Possible: a new controller assumes that its predecessor's leases are no longer than its own. It affects only `acks=1`, which any election can lose | The lease's duration in the metadata, or no suspicion for 6 s after each failover |
| U-6 | Possible while a deposed stock controller has not resigned: it answers `ControllerProbe` from its own state | A request that makes stock commit a record. Ignoring its answer instead would refuse offsets whenever a follower is down below the minimum ISR |
| U-11 | Possible: each activation grants a full lease. A displaced Towline broker now [exits](bug-R-5-replaced-process-acts.md) | The time of each broker's last heartbeat on the standbys |
