# T-971: a late response grants an expired share lease

- **Found by:** an independent test of 8e4c9db6d, since which a request's timeout restarts while its response arrives. No release has it.
- **Symptom:** when a proxy spread the arbiter's response over 12 s, two leaders delivered suspect records to one member at once.
- **Cause:** only the request's timeout of 5 s bounded the age of a grant, which expires after 10 s at the arbiter.
- **Fix:** `IsolationLeases` treats a grant as a timeout if it is handled more than 5 s after its request was submitted.
- **Cost:** the next fetch asks again. Other leaders wait for the unused lease's expiry, as after a timeout.
- **Test:** `IsolationLeasesTest.acceptsAGrantOnlyWithinTheTimeoutOfItsRequest`.
- **Other callers:** `Heartbeats`, `LeadershipConfirmer`, `DeletedTopicCheck` and `TopicNameCheck` count from the start of their requests. `ClusterClocks` underestimates a peer's clock by the delay of its response.
