# R-581: a killed active controller's broker blocked its topic's name

- **Found by:** an independent test of the fix of [R-320](R-320-refusal-counts-as-exit.md), which caused it.
- **Symptom:** after `kill -9` of a `broker,controller` node that led the quorum, a topic with its only replica there could be deleted, but not created again.
- **Cause:** the [proof of an exit](../../decisions/controller/proofs-and-hints.md) was a FIN on the heartbeat connection, which that broker had only to its own process.
- **Fix:** a standby takes the FIN on its Fetch connection for the same proof, if the broker's listeners refuse directly afterwards.
- **Cost:** each standby probes those listeners up to eight times after such a FIN.
- **Test:** `BrokerExitDetectorTest.provesTheExitOfABrokerInTheFormerLeadersProcess`, `ClientCloseTest.senderDistinguishesAFinFromAReset`.

**Open:** a killed stock broker still blocks the name until it starts or is unregistered. Stock also sends a FIN when a heartbeat times out, so behind a rejecting firewall a running one
gives the same signals. The time since its last heartbeat cannot tell them apart, because the controller does not know that broker's timeout. Accepting the FIN would lose
acknowledged records again, which is worse than the refusal. `BrokerExitDetectorTest.provesNoExitOfAStockBroker` and `NameReuseBarrierTest.refusesAfterAnUnprovenExitUntilTheBrokerReturns` assert it.
Expected to fail: `NameReuseBarrierTest.reusesTheNameOfATopicWhoseOnlyBrokerWasKilledWithoutAProof`.
