# Q-324: a firewall's refusal made a forwarded change run twice

- **Found by:** an independent test of barriers.
- **Symptom:** under stock controllers, `retention.ms=1000` and then `-1` were acknowledged, and the value returned to 1000.
- **Cause:** `OutcomeCheck` took a refused probe for the controller's exit and resent the change. The kernel kept the first copy, and delivered it after that controller's reelection. Voter changes took the same path under Towline controllers.
- **Fix:** a refusal counts only after the peer has ended the copy's own connection, and once a later epoch has a leader. A sender resets every connection that it closes with a request in flight.
- **Cost:** behind a rejecting firewall the change gets `REQUEST_TIMED_OUT`, as it does if packets are dropped.
- **Test:** `ForwarderTest.resendsAfterRefusedProbesOnlyIfTheTargetHasClosedTheConnectionAndIsDeposed`, `ClientCloseTest.senderResetsAConnectionWithARequestInFlight`, `RecreationScenarioTest`.
