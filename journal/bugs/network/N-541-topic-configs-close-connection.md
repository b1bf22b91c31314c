# N-541: describing the configs of all topics closes the connection

- **Found by:** an independent test of [N-362](N-362-responses-exhaust-heap.md)'s fix, which caused it.
- **Symptom:** at 256 MiB, DescribeConfigs for 6,000 topics with synonyms, or 10,000 without, never succeeded.
- **Cause:** topics with equal overrides share one list of entries, which the estimate counted once for each topic.
- **Fix:** the response is not estimated, since its handler reserves for each distinct list before it builds it. A list that is filtered by keys no longer has the capacity of the whole one.
- **Cost:** none.
- **Test:** `TrafficClassTest.sendsSharedConfigEntriesWhoseEncodingFitsInTheLimit`.
