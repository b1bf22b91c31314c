# D-47: a saved producer state outlived a new copy, and aborted records were served

- **Found by:** an independent test of histories.
- **Symptom:** a new replica saved its state while it copied a compacted log. It then copied the log again from a less compacted replica, and was killed before its next checkpoint.
  Once it led, `read_committed` returned an aborted record.
- **Cause:** the log's restart left `towline-state` in place. Recovery accepted it, because the epoch at its end offset matched, but it lacked the aborts of the batches that only the second copy had.
- **Fix:** a restart, or a truncation below the state's end offset, durably deletes the file before the log's next write. A recovery that replays such a removal deletes it too.
- **Test:** `OutdatedStateFileTest`. The original script fails without the fix and passes with it.
- **Cost:** one directory sync for each such removal. A crash before the next checkpoint makes the broker read that whole log.
