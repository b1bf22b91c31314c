# N-19: librdkafka's admin client waits 60 s in a new cluster

- **Found by:** an independent test of clients.
- **Symptom:** its first group request timed out on a busy machine.
- **Cause:** FindCoordinator failed while the offsets topic was being created, and that client stops asking after about 300 ms.
- **Fix:** the lookup waits up to 3 s for the topic.
- **Test:** `GroupReadTest.answersTheFirstLookupOnlyAfterWaitingForTheOffsetsTopic`.
- **Cost:** while the topic cannot be created, each lookup takes 3 s.
- **Of the same kind:** the transaction topic gets the same wait.
