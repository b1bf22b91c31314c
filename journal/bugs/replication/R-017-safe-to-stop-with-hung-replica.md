# R-17: `safe-to-stop` counts a hung replica

- **Found by:** an independent test of operations
- **Symptom:** It said "Safe" while the only other replica hung. For a sole voter it exited with 1, so the documented loop never ended.
- **Cause:** It trusted the ISR, and did not recognize a quorum that needs every voter.
- **Fix:** A remaining replica counts only if its broker fetches metadata during the command. A quorum of one or two gives exit status 4.
- **Test:** `TwoReplicaRestartTest`
- **Cost:** The answer for a broker takes up to 3 s.
