# Q-480: An abandoned admin request ran after later, acknowledged changes (partly open)

- **Found by:** an independent test of the core.
- **Symptom:** A DeleteTopics timed out at a paused or cut-off broker. The application repeated it elsewhere, created the topic again and wrote to it. When the broker returned, the first request deleted the new topic. A config change was reverted in the same way.
- **Cause:** A client's disconnection cancelled only a queued change, so TCP still delivered a sent one. A resumed broker forwarded before it read the client's FIN. The controller could not tell how old a request was.
- **Fix:** [One order for all forwarded changes](../../decisions/controller/abandoned-changes.md). The broker also resets the connection of a cancelled change, and the controller drops a queued request of such a connection.
- **Cost:** A turn of the client's event loop for each forwarded request, up to 100,000 keys on the controller, and one more round trip after a conflict. A client that closes its connection before the response now usually loses its change.
- **Tests:** `ForwardedChangeTest.abandonedDeletionDoesNotFollowLaterChanges`, `ChangeOrderTest` and `ForwarderTest`.
- **Of the same kind:** A controller ran the request of a direct client whose FIN it had not yet read. It now polls that socket after a conflict, which costs two turns of the event loop.
  Test: `ForwardedChangeTest.dropsAConflictingChangeThatADirectClientHasAbandoned`.
- **Open:** No fix exists while the client's FIN has not arrived, since a waiting client looks the same. The attempt to close the resend's window starved slower brokers. That decision has both. Expected to fail: `ChangeOrderTest.refusesAResendThatALaterChangeHasPassedWithinTheConfirmationTimeout`.
