# N-872: `preflight` passed an unusable HTTP address and a missing `Describe`

- **Found by:** reading, and an independent test of followers of stock leaders.
- **Symptom:** the first start converted the logs, and then exited with 2 for `towline.http.listener`. A follower below its stock leader's start offset never joined the ISR, without a warning.
- **Cause:** neither was checked.
- **Fix:** `preflight` fails for a host that is not local. It warns for a port that is in use, which may belong to the running node. The first start binds the address before it converts anything.
  `preflight` sends a ListOffsets for the broker's topics to another stock broker, and warns of denials.
- **Limit:** the follower's log still hides that denial.
- **Test:** `PreflightSecurityTest`.
