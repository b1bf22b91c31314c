# Q-645: relayed heartbeats keep a leader that the brokers cannot reach

- **Found by:** an independent test of the relay tree.
- **Symptom:** A quorum leader that most brokers cannot reach should hand over in 2 to 4 s. With `towline.metadata.delivery=tree` and one reachable relay it took 30 s, and fenced two healthy brokers first. With `followers` it took 20 s, in which no broker got metadata.
  A single broker that reached only its relay stayed listed for 38 s, and answered no admin request.
- **The opposite error:** After all brokers had suspected the leader once, the followers counted them as searching for 4 s. The leader counted a relay's children only when the controller thread handled their heartbeats, so a stall of that thread caused a handover.
- **Cause:** The children of a relay never tested their own route to the leader. `FanOut.recordObserverProgress` counted a relayed heartbeat in its place.
- **Fix:** [Every broker asks the leader twice a second](../../decisions/delivery/tree-under-overload.md), and only that counts. A broker that suspects the leader sends its heartbeats directly.
- **Cost:** Two small requests a second from each child, on the leader's fan-out threads. A child of release 0.4.0 sends none, so during an upgrade a leader's stall of over 1.6 s can still cause one needless handover.
- **Tests:** `RelayedHandoverTest`, `RelaySourceTest.keepsTheLeaderAfterAllBrokersHaveSuspectedItOnce` and `UpstreamRelayTest.childThatReachesOnlyItsRelayLosesItsLeadership`.
