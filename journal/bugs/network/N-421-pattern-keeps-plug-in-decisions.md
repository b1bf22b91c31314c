# N-421: a pattern subscription kept a plug-in's decisions

- **Found by:** an independent test of access control.
- **Symptom:** a KIP-848 consumer never got a matching topic that a plug-in allowed after its creation, and kept one that it revoked.
- **Cause:** only an ACL record or a change of members made `RegexSubscriptions` ask about existing topics again.
- **Fix:** under a plug-in, each pattern is matched against all topics every 30 s. Doing so at every refresh, 5 s apart, would multiply the scans and the audit lines by six.
- **Cost:** one scan of the topic names, and one decision for each match, per pattern and 30 s. None with the built-in authorizer.
- **Test:** `PatternRefreshTest.followsAGrantAndARevocationOutsideTheMetadata`.
