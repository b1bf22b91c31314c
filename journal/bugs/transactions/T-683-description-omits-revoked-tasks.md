# T-683: a streams group's description omits tasks that await revocation (open)

- **Found by:** an independent test of public reports (KAFKA-21182).
- **Symptom:** two of four running tasks are described under no member, as on stock 4.4.0.
- **Cause:** `StreamsMember.describe` lists only the assigned tasks.
- **Left to try:** add the tasks that await revocation. No fix has been attempted.
- **Expected to fail:** `StreamsGroupTest.describesTheTasksThatAwaitRevocation`.
