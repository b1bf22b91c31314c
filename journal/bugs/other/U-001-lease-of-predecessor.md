# U-1: A controller moves a leadership during its predecessor's lease

- **Found by:** a review of the leases
- **Symptom:** In a scripted test, a cut-off leader still had its lease after its leadership had moved, so it would acknowledge `acks=1`.
- **Cause:** A new controller assumed that its predecessor's leases were no longer than its own suspicion timeout.
- **Fix:** A suspecting controller grants at most 600 ms, and a new one waits that long, whatever their timeouts.
- **Test:** `LeaseDurationTest`
- **Cost:** A higher timeout no longer makes heartbeats less frequent.
- **Same kind:** A controller that never suspects grants 6 s, and a successor knew that only of a registered stock controller. One with a timeout
  of 0 now registers the feature `towline.long.leases`, and counts like stock.
- **Open:** The registration misleads if that controller runs 0.2.0, or if it restarts as a suspecting one and registers again within those 6 s,
  before a new leader reads it. The metadata is then that of any other failover. Outwaiting 6 s at each one would break the promised
  failover time of a combined node. Only `acks=1` is affected, which any election can lose.
- **Expected to fail:** `LeaseDurationTest.successorOutwaitsTheLongLeaseOfAControllerThatDoesNotAnnounceIt`.
