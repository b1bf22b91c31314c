# Q-23: a node tries only the first address of a name

- **Found by:** an independent test of the quorum.
- **Symptom:** A broker never found the quorum while that address accepted connections and did not answer.
- **Cause:** Every connection attempt began at the first address.
- **Fix:** After a failed connection, a sender begins at the next one.
- **Test:** `SenderTest.triesTheNextAddressAfterOneThatAcceptsAndDoesNotServe`.
- **Cost:** None.
- **Same kind:** Every sender shares this code. A new sender still begins at the first address.
