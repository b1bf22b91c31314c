# U-2: a damaged base offset in a converted gap is taken as valid (open)

**Found by:** a review of the journal.

**Symptom:** A batch of a compacted log from stock or release 0.1.0 is served at another offset within its gap. A consumer that resumes inside
that gap skips or repeats it.

**Cause:** A batch's CRC does not cover its base offset. [Gap checksums](../../decisions/storage/gap-checksums.md) do, but only from Towline's first scan on.

**Why no fix is possible:** Before that scan, the damaged segment is byte for byte the valid result of another history, in which the record was
written at the other offset. Stock's `.index` has one batch for each 4 KiB and no checksum, so it cannot decide either, and stock serves the same
bytes. A move that overlaps a neighbor, which is every move in a log without gaps, is detected.

**Test:** `KnownStorageBugsTest.conversionDetectsABaseOffsetThatMovedWithinAGap`.
