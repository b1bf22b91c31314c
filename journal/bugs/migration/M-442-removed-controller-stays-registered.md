# M-442: a removed controller could not be unregistered, and a voter could

- **Found by:** independent tests of upgrades, and of stock's reported incidents (KAFKA-20865).
- **Symptom:** A voter that was removed under 4.0.2 blocked every feature upgrade. Its unregistration needs `metadata.version` 4.4-IV2, which is such an upgrade. The request also succeeded for a current voter.
- **Cause:** The record does not exist below that version, and only the leader's own id was refused.
- **Fix:** Below 4.4-IV2 the request overwrites the registration with one that has no endpoints and this release's features. So every check of all registered controllers passes unchanged, also on stock and 0.4.0.
  Ignoring the registrations of non-voters would have needed the voter set in each of those checks, and would ignore a running observer. Every voter is refused.
- **Cost:** The placeholder remains until the request is repeated at 4.4-IV2, and repeating it earlier succeeds again.
- **Test:** `ControllerUnregistrationTest`.
