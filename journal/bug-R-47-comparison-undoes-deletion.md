# R-47: a log comparison undoes an acknowledged DeleteRecords (open)

- **Found by:** an independent test of elections.
- **Symptom:** a leader crashed with an unacknowledged record, DeleteRecords succeeded on the others, and those crashed too. The former leader won, and served
  the deleted records. It needs no ELR, a minimum ISR of 1, or stock brokers. An all-stock cluster passes.
- **Cause:** `LogRanking.hasDeletedRecords` needs two complete Towline replicas, and the winner does not adopt the others' start offset.
- **Why it stays open:** no fix is finished.
