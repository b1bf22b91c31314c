# Q-38: two restarted voters of four and a rebooted one elect no leader (open)

- **Found by:** an independent check of the repairs of [Q-12](Q-012-original-volume-restarts.md).
- **Symptom:** No leader until the fourth voter returned.
- **Cause:** A recovering voter's answer does not confirm a generation, so the restarted voters lack a majority.
- **Why no fix is safe:** The rebooted voter equals one that was restored. One restarted voter can then be a superseded directory whose copy
  that voter and the absent one had surveyed, and had committed with. The three disks and all messages are equal, and an election loses that commit.
- **Workaround:** Start the absent voter, or run `towline quorum trust` on the rebooted one.
- **Expected to fail:** `KnownQuorumBugsTest.twoRestartedVotersOfFourElectBesideARebootedOne`.
