# Q-5: recovery counts one peer twice

- **Found by:** an independent test of the quorum.
- **Symptom:** A lagging voter answered at an absent voter's address too, and was elected without a committed record.
- **Cause:** The answer to a probe did not name its sender.
- **Fix:** It does now, and counts for that node. An answer without a name, from stock or release 0.2.0, gives no log end; such a voter
  reports that in a pre-vote, which names it.
  A connection on which another node or cluster has answered is closed, so that its address is resolved again.
  The name includes the directory id: with the node id alone, the former host of a replaced voter answered for its successor
  (`DynamicRecoveryTest.formerHostOfAReplacedVoterDoesNotAnswerForItsSuccessor`).
- **Test:** `VoterAddressTest.voterAtTwoAddressesCountsOnce`.
- **Cost:** The answer uses three more fields of a Fetch error response.
- **Same kind:** Q-18.

An answer without a name still counted for the epoch of the voter whose address it had. Stock and 0.2.0 do check the receiver's key in a
Vote, so `Prober` now accepts such an answer only after a Vote in the same epoch has passed that check. It is a pre-vote where the peer has
those, for an empty log, and from an id that no voter has, so that 0.2.0 takes it for nobody's log end.

- **Test:** `VoterAddressTest.stockVoterAtTwoAddressesCountsOnce`.
- **Cost:** One more request for each such voter and epoch. A 3.9 voter refuses a Vote in epoch 0, so it counts only from its first candidacy.
