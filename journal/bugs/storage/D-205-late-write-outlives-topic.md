# D-205: An object that the store writes very late outlives its topic

Open. It wastes space, and affects no read.

**Symptom.** In one of two runs with `towline.remote.log.copy.timeout.ms=3000`, three `.log` objects remained after their topic's deletion. They were the first uploads to a SeaweedFS that had just started on an overloaded machine.

**Cause.** The uploads timed out, and were deleted 12 s after their start. The store must have completed the writes after those deletions; its own log was not kept. No metadata names the objects then.

**Why it stays.** `RemoteStorageManager` can neither list objects nor cancel a write that the store has received, so any fix on that interface is a longer wait. The wait is four copy timeouts, which the operator can raise.
