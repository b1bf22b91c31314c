# Q-36: `format` refuses a new log directory of a combined node

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** In a dynamic quorum, it asked for `--standalone` or another flag, although the metadata directory was intact.
- **Cause:** It checked the kind of the quorum before it knew which directories it would write.
- **Fix:** That check needs an unformatted metadata directory.
- **Test:** `NodeFormatterTest`.
- **Cost:** None.
