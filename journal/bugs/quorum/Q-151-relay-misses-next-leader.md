# Q-151: after a silent leader, a relay found its successor up to 555 ms late

- **Found by:** an [independent test](../../checks/relays-0.4.0.md), before the release.
- **Symptom:** with three voters and a paused leader, some broker of the tree followed the new leader 110 to 555 ms after its election, in 5 of 20 simulated runs.
  A real relay on a starved machine took 1.1 s. Its heartbeats are as late, and a new controller suspects a broker after 600 ms.
- **Cause:** the followers hold a request for 500 ms, which is also how long they take to replace a silent leader. When both had just answered with an error, the relay fetched only
  from the silent leader. It asks that leader only every 500 ms, so its own suspicion began up to that much later than without the tree.
- **Fix:** a source that first answers `NOT_LEADER_OR_FOLLOWER` gets one more waiting request. The delay was then 10 ms at most in the same runs.
- **Test:** `RelaySourceTest.followsTheSuccessorOfASilentLeader`.
