# T-463: a session expires while its coordinator is cut off

- **Found by:** an independent test of the core.
- **Symptom:** after 10 s in which no node reached another, a member with a session of 6 s got UNKNOWN_MEMBER_ID.
- **Cause:** only a response needed a leadership confirmation. Without requests, none failed, so no session was extended.
- **Fix:** in all group types, a session ends only after a confirmation that has started at its deadline. A failed one extends the sessions, and a heartbeat meanwhile renews its own. The rebalance timeout of a KIP-848 member follows the same rule.
- **Cost:** an expiry takes one more round trip. An outage that ends before that confirmation's timeout of 2 s extends nothing.
- **Tests:** `ConsumerGroupTest.expiresASessionOnlyWhileTheLeadershipIsConfirmed` and `keepsASessionThatIsRenewedWhileItsExpiryAwaitsTheConfirmation`.
