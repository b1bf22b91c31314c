# C-13: a group member's session expired in `RandomFaultTest`

- **Found by:** the test command, at a load average of 200 on 32 cores.
- **Symptom:** a KIP-848 consumer's `poll` threw `UnknownMemberIdException` four times, which the test reports as a fatal error. The member rejoined, and every other check passed.
- **Cause:** the controllers' restart took 50 s, and a follower of the group's partition had stopped meanwhile. That partition could neither commit nor shrink its ISR, and the session of 45 s expired.
  Brokers refuse every lookup of such a coordinator, so the member could send no heartbeat.
- **Decision:** the expiry was a bug of the product, [T-112](../transactions/T-112-session-expires-in-quorum-outage.md). The test is unchanged.
