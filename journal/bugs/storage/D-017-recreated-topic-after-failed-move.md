# D-17: re-creating a topic after a failed move ended the broker

**Found by:** an independent test of storage.

**Symptom:** Exit 70 with "the name is in use".

**Cause:** The copy beside an offline source belonged to no replica, so the deletion of the topic left it in its store.

**Fix:** The removal of a replica also removes such a log.

**Test:** `ReplicaMovesTest.recreatesATopicWhoseCopyRemainsBesideAnOfflineSource`.

**Cost:** None.
