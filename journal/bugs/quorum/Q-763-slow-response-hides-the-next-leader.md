# Q-763: a broker follows a former leader while a slow response arrives

- **Found by:** an independent test of the fix of [Q-644](Q-644-slow-link-never-catches-up.md), which caused it.
- **Symptom:** The leadership moved while 0.7 MB were in transit to a broker at 300 kbit/s. The broker stayed in the old epoch for 18 s and was fenced, although its link to the new leader was fast.
- **Cause:** `Fetcher` never suspected the leader while an observer received its response, and the request no longer timed out.
- **Fix:** That change is undone: after the fetch timeout, the broker asks the other voters for the leader. The transfer continues unless they name another.
- **Rerun:** The broker followed the new leader 0.1 s after a transfer and 0.3 s after a SIGTERM, and was not fenced (one run each). In both, a silence of 600 ms caused its suspicion.
- **Cost:** A broker whose response takes over 2 s asks the followers ten times a second until it ends.
- **Test:** `CatchUpTest.brokerFindsTheNextLeaderWhileAResponseOfTheFormerOneArrives`.
