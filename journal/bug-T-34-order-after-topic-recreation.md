# T-34: a batch overtakes its predecessor on a re-created topic (open)

- **Found by** an independent test of the fix of [T-2](bug-T-2-expired-producer-refused.md), which caused it. Stock does the same.
- **Cause.** A topic's first leader accepts any sequence, but an earlier batch can wait at the deleted topic's leader. That one then gets
  OUT_OF_ORDER_SEQUENCE_NUMBER.
- **No fix yet.** The refusal that prevents it makes kafkajs lose records after every re-creation, which is worse.
- **Test.** `KnownBugsTest`, case `order-after-topic-recreation`.
