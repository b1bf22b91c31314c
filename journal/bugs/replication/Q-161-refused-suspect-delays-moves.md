# Q-161: a suspect's refused rejoin delayed the moves of its partitions (fixed)

- **Found by:** a pause of 800 ms of one of six brokers. Later rebalances of 0.5 s took 3.8 and 7.1 s, and ended with that broker's readmission.
- **Wrong guess:** that a suspect could not join the ISRs of its moves. It can, as soon as its heartbeats resume.
- **Cause:** Its leaders also proposed it where no move waited for it yet, or where a move removed it. Each refusal delayed every proposal of that partition by up to 1 s,
  after which the suspect and the added replica raced again. The removal of a stalled follower waited too.
- **Fix:** A refused addition delays only the followers that were refused in that partition epoch (`IsrState`).
- **Test:** `IsrJoinDelayTest.addsAFollowerWhileTheControllerRefusesAnother`.
