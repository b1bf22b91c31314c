# T-971: a late response grants an expired share lease

- **Found by:** a review of 8e4c9db6d, since which a request's timeout restarts while its response arrives. No release has it, and no run has shown it.
- **Symptom:** two leaders could both deliver suspect records to one member, so that a crash at one record counted against another.
- **Cause:** only the request's timeout of 5 s bounded the age of a grant, which expires after 10 s at the arbiter.
- **Fix:** `IsolationLeases` treats a grant as a timeout if it is handled more than 5 s after its request was submitted.
- **Cost:** the next fetch asks again. Other leaders wait for the unused lease's expiry, as after a timeout.
- **Test:** `IsolationLeasesTest.acceptsAGrantOnlyWithinTheTimeoutOfItsRequest`.
- **Other callers:** `Heartbeats`, `LeadershipConfirmer`, `DeletedTopicCheck` and `TopicNameCheck` count from the start of their requests. `ClusterClocks` underestimates a peer's clock by the delay of its response.
