# Q-15: a restarted broker keeps a moved leader's old address

- **Found by:** an independent test of the quorum.
- **Symptom:** It could not register, and exited after 60 s.
- **Cause:** Its log had the old address, and a hint replaced the leader's endpoints only with a longer list.
- **Fix:** While the leader is suspected, a hint with another address replaces them.
- **Test:** `VoterAddressTest.restartedBrokerReplacesOutdatedAddressOfItsLeader`.
- **Cost:** None.
- **Same kind:** None found.
