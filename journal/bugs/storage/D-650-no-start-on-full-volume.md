# D-650: a killed broker does not start on a full volume

- **Found by:** an independent test of the data path.
- **Symptom:** After a kill with 10 MB in a write-ahead log whose files had never been larger, and after another program had taken the free space, each start exited with `No space left on device`. After SIGTERM, the broker starts.
- **Cause:** `StartUpSpace.reclaimIfFull` frees only 4 MiB of ballast and the obsolete bytes, and the replay needs 10 MB.
- **Fix:** the ballast grows with `fallocate` before the commit that needs it, to its base size and the bytes of a replay. A measurement no longer shrinks it below that. See [full volumes](../../decisions/storage/full-volumes.md).
- **Cost:** a busy directory's ballast is as large as its largest replay, usually 128 to 256 MiB, and takes one system call for each 4 MiB of that. It counts as free space.
- **Test:** `FullVolumeRecoveryTest.startsOnAFullVolumeIfItsWriteAheadLogExceedsTheBaseSizeOfItsBallast`. The case `datapath/no-start-on-full-volume` passes.
- **Open:** a replay still needs space. It fails if the other program takes the freed ballast too, or if the blocks of new partitions' directories and files exceed the base size, which by calculation takes about 340 of them.
  Closing that needs a store that serves from its write-ahead log without a checkpoint. Expected to fail: `FullVolumeTest.startsAfterAnotherProgramHasAlsoTakenItsFreedBallast`. For inodes, see [D-652](D-652-no-free-inodes.md).
