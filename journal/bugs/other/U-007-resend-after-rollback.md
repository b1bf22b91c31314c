# U-7: a forwarded change could run twice after a rollback to stock

**Found by:** a review of forwarding-at-most-once.md.

**How it showed:** In a unit test, a broker whose metadata lagged took a stock leader for the Towline process that it had replaced. It
resent at once after NOT_CONTROLLER, which stock also sends for appended records. It was not reproduced on real processes.

**Cause:** The kind of the controller came from a registration of any age.

**Fix:** A Towline controller marks its refusal to a Towline broker with one byte of response data. The broker resends at once only after
that. Any other refusal is treated as stock's, whatever the registration says. A first fix waited for a record of the leader's epoch, and
missed a stock leader that was deposed before its registration committed.

**Test:** `ForwarderTest.doesNotTrustNotControllerFromAStockController`.

**Cost:** After a refusal by a 0.2.0 controller, or of the broker's own request, the resend waits for the next commit: up to 500 ms.

**Second fix:** An unanswered copy was still judged by the registration, and ran twice if the network
[delayed it](../../decisions/coordinators/delayed-requests.md) until that unregistered stock process led a second time. A controller now adds
`towline.peer.version` to its ApiVersions response on a connection with an epoch fence. Without that, the broker treats the copy as stock's.
Never resending an unanswered change was rejected, because every change in flight to a paused or cut-off leader would then time out.

**Test:** `ForwarderTest.resendsAnUnansweredChangeOnlyIfTheConnectionsPeerIsTowline`.

**Cost:** A 0.3.0 controller confirms nothing. During a rolling upgrade, a change in flight to such a leader that stops responding gets `REQUEST_TIMED_OUT`.
