# Q-40: a restored sole voter with its own snapshot deposes the majority (open)

- **Found by:** an independent test of the quorum's fixes.
- **Symptom:** a cut-off voter was restored as in [Q-4](bug-Q-4-restored-standalone-voter.md), wrote a snapshot, restarted and reconnected. The intact voters installed
  that snapshot, and a broker deleted a topic with 300 acknowledged records, without a stray. 0.2.0 does the same. With a shorter log, the intact nodes halt.
- **Cause:** after the restart, the voter history's offset is the snapshot's end, so `ForkCheck.isOtherHistory` takes the cluster's leader for a former one.
- **Why it stays open:** no fix has been tried yet.
