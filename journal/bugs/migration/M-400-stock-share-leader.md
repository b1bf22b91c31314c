# M-400: a stock leader breaks a share group's guarantees (open)

- **Found by:** runs of the fault harness beside stock brokers. An independent test of clients reproduced each symptom, and none of them with a Towline leader.
- **Symptoms and causes:**
  - A leader that is cut off delivered offsets 1 to 21 after their acceptance through its successor. It acquires from its loaded state, and asks the share coordinator only at an acknowledgement.
  - With the dead-letter topic below its minimum ISR for 40 s, it archived a record without a letter, after five attempts. It does the same with a letter that a Towline predecessor had left pending.
  - When the leadership moved during a rejection, it could not read the record, and wrote a letter without the copy, in 3 of 4 runs.
- **Why no fix exists in Towline:** The delivery passes only between the client and the stock broker, which gets no message from Towline while it is cut off. The archiving arrives at the share coordinator as an ordinary state change, which does not say whether the letter was written.
- **Workaround:** Let a Towline broker lead.
- **Expected to fail:** `known-bugs/mixed/run stock-leader-redelivers-accepted-record`, for the first symptom.
