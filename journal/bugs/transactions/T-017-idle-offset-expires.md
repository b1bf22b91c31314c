# T-17: an idle topic's offset expires as soon as its consumer stops

- **Found by:** an independent test of the coordinators.
- **Symptom:** in a KIP-848 group with other members, an old offset was deleted seconds after its last subscriber left.
- **Cause:** only an empty group counted the retention from its last change.
- **Fix:** every group does.
- **Test:** `ConsumerGroupTest.keepsAnIdleOffsetForTheRetentionAfterItsLastSubscriberLeaves`.
- **Cost:** a group that changes often keeps the offsets of its former topics, as a classic one does.
- **Of the same kind:** none found.
