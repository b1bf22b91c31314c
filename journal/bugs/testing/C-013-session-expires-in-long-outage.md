# C-13: a group member's session expired in `RandomFaultTest`

- **Found by:** the test command, at a load average of 200 on 32 cores.
- **Symptom:** a KIP-848 consumer's `poll` threw `UnknownMemberIdException` four times, which the test reports as a fatal error. The member rejoined, and every other check passed.
- **Cause:** the controllers' restart took 50 s, and a follower of the group's partition had stopped meanwhile. That partition could neither commit nor shrink its ISR, and the session of 45 s expired.
  The log does not show why the member sent no heartbeat in that time. A refused coordinator lookup ([T-7](../transactions/T-007-deposed-coordinator-heartbeat.md)) would explain it.
- **Decision:** the answer is right for an expired member, so the product is unchanged. So is the test: an exemption would hide a wrong expiry. It needs an outage of that partition that outlasts the session.
