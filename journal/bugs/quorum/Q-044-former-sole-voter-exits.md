# Q-44: a former sole voter exited instead of repairing itself

- **Found by:** an independent check of the fix of [Q-33](Q-033-flipped-bit-as-torn-tail.md), which caused it. No release has it.
- **Symptom:** a quorum grew from one voter to three, and the first rebooted with a zeroed sector from its time alone. It exited as "the only voter" while the others were healthy.
- **Cause:** `towline-sole-voter-commit` outlived the growth, and the shortened log no longer had the later voter sets.
- **Fix:** that mark causes no exit if `towline-commit-point`, which a voter stores when a voter set commits, is later. Ignoring it altogether caused [Q-47](Q-047-former-sole-voter-leads-alone.md).
- **Test:** `DamagedDiskTest.formerSoleVoterIsRepairedFromPeersAfterAZeroedSector`.
- **Cost:** none, because a voter that is still alone after a change of its voter set stores the mark again at once.
