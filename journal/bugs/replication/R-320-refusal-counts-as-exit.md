# R-320: a firewall's refusal counted as a broker's exit

- **Found by:** an independent test of the metadata path.
- **Symptom:** a firewall rejected the packets of the quorum's leader and of a topic's whole ISR. The topic was deleted and created again at once, and its former leader acknowledged `acks=all` records into the deleted one.
- **Cause:** the next controller took refused probes for an exit, and `NameReuseBarrier` counts an exited broker as having applied everything.
- **Fix:** refusals still fence a broker. They prove its exit only after a FIN on this term's heartbeat connection of a Towline broker ([the decision](../../decisions/controller/proofs-and-hints.md)).
- **Cost:** without that FIN, a killed broker that is the last member of an ISR blocks the name until it returns or is unregistered.
- **Test:** `BrokerExitDetectorTest.provesNoExitByRefusalsAlone`, `NameReuseBarrierTest.refusesAfterAnUnprovenExitUntilTheBrokerReturns`, `ClientCloseTest.distinguishesAFinFromAReset`, `RecreationScenarioTest`.
