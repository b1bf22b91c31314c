# U-1: A controller moves a leadership during its predecessor's lease (partly open)

- **Found by:** a review of the leases
- **Symptom:** In a scripted test, a cut-off leader still had its lease after its leadership had moved, so it would acknowledge `acks=1`.
- **Cause:** A new controller assumed that its predecessor's leases were no longer than its own suspicion timeout.
- **Fix:** A suspecting controller grants at most 600 ms, and a new one waits that long, whatever their timeouts.
- **Test:** `LeaseDurationTest`
- **Cost:** A higher timeout no longer makes heartbeats less frequent.
- **Same kind:** Open: a controller that never suspects grants 6 s. A successor knows that only while a stock controller is registered, so not
  if the predecessor had a timeout of 0, or was swapped within those 6 s. Outwaiting it at every failover would stall producers for 6 s
  whenever a combined node goes silent. Only `acks=1` is affected, which any election can lose.
- **Expected to fail:** `KnownLeaseBugsTest.successorOutwaitsTheLeaseOfAControllerThatNeverSuspects`.
