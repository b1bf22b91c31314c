# Q-40: a restored sole voter with its own snapshot deposes the majority (partly open)

- **Found by:** an independent test of the quorum's fixes.
- **Symptom:** a cut-off voter was restored as in [Q-4](Q-004-restored-standalone-voter.md), wrote a snapshot, restarted and reconnected. The intact voters installed
  that snapshot, and a broker deleted a topic with 300 acknowledged records, without a stray. 0.2.0 does the same. With a shorter log, the intact nodes halt.
- **Cause:** after the restart, the voter history's offset is the snapshot's end, so `ForkCheck` took the cluster's leader for a former one. The answers to the
  other requests gave the copy's epoch away without any check.
- **Fix:** all logs of one history have the same voters at each committed offset. Each node stores since when its committed voters apply (`CommittedVotersTracker`),
  and the requests that reach the copy get an error without an epoch:

| Request | Refused if | Works for |
|---|---|---|
| Fetch, also a probe | Its sender has committed other voters at an offset in the receiver's range. The receiver need not be a sole voter | Senders of this release, unless they use strict replies, whose requests keep stock's bytes |
| Vote | A sole voter leads, and the candidate's log ends after that voter became the only one | Any sender |
| EndQuorumEpoch | A sole voter leads, or would answer with a later epoch | Any sender |
| BeginQuorumEpoch | A sole voter would answer with a later epoch. If the stored range rules the sender out, the voter halts as before | Any sender |

- **Exception:** across 1,000 epochs nothing is refused, because the history that `quorum recover` discards must learn of the chosen one.
- **Rejected:** halting on a Fetch. It proves a fork, but not which side is the copy: a broker of the copy would halt a valid sole voter.
- **Test:** `ForkTest`. On real processes the majority and the topic survived with a leader at the healing, after a restart of the majority, and after its reboot.
- **Cost:** one file, `towline-committed-voters`, which is written at each change of voters and after each snapshot. In a dynamic quorum, a Fetch has one entry in `ForgottenTopicsData`
  (about 22 bytes), which stock and 0.2.0 ignore. A majority that reboots beside the running copy waits until `quorum trust`.
- **Same kind:** a static sole voter's copy from before the `kraft.version` upgrade, which `ForkCheck` skipped.
  [Q-43](Q-043-snapshot-erases-committed-records.md) is the second defense.
- **Not covered:** a stock or 0.2.0 node that fetches from the copy before a leader has halted it. Its Fetch has an id and a log end, and so equals that of a lagging broker
  of the copy's own history, which must be served. A copy that runs stock or 0.2.0 checks nothing, and after its upgrade its range starts beyond what it wrote alone. A voter with an empty or damaged log can pass the copy's epoch on, which costs an election.
  A stock voter whose addition a sole voter lost in a power failure is refused until its log is removed.
- **Open, found by a check of the fix:** a copy that adds a voter beyond the majority's log end begins a new range, which no sender reaches, and is no longer a sole voter. The majority then installs
  its snapshot, and brokers keep strays. An attempt that kept the last 16 ranges refused the broker, but on real processes the copy's epoch still deposed the majority, whose next
  epoch lay beyond every range, and its voters halted. A node without a snapshot reports no voters until it has had a leader after its upgrade, because it
  knows of no commit. Reporting its log end instead would refuse a healthy node with an uncommitted change of voters.
- **Left to try:** nothing known for senders that run stock or 0.2.0, whose Fetch equals a valid one, nor for a copy that runs them. For the copy that adds a voter, only the attempt above was made, and no other design is known.
- **Expected to fail:** `KnownForkBugsTest`.

An independent check found four healthy nodes that the first version refused. `ForkTest` covers each.

| Regression | Fix |
|---|---|
| A downloaded snapshot, or one that 0.2.0 wrote, hid a change of voters that was undone later (two cases) | The file also has the range's end, and a snapshot beyond it begins a new range, unless the log shows at start-up that it hides no change |
| 0.2.0 had written the static voters into a snapshot at `kraft.version` 1 ([Q-25](Q-025-format-flag-raises-kraft-version.md)) | Voters without directory ids count as static |
| A removed stock leader with a long uncommitted tail never learned of the sole voter | The candidate's log is compared by epoch first |
