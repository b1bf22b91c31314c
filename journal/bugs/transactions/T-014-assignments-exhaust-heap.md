# T-14: KIP-848 assignments exhaust the heap

- **Found by:** independent tests of the coordinators and of the limits.
- **Symptom:** after a subscribed topic was created or grew, the broker ran out of heap, and again at every start.
- **Cause:** only a member's description reserved memory. Its partitions were measured afterwards, and targets not at all.
- **Fix:** a group reserves all subscribed partitions before it computes a target. After a refusal, members keep their assignment and
  session, and a new member is not kept.
- **Test:** `GroupMemoryTest.refusesAnAssignmentThatGrowsWithItsTopicsUntilItFitsAgain` and `keepsNoMemberWhoseFirstAssignmentIsRefused`.
- **Cost:** none below the limit. Stored assignments still always load, so a log that already exceeds the heap needs one start with a larger
  heap.
- **Of the same kind:** the topics that a pattern matches and the conversion of a classic group now reserve memory too.
