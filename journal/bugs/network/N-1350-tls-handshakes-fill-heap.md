# N-1350: TLS clients within the connection limit end a broker

- **Found by:** an [independent test of the limits](../../checks/limits-0.5.0.md). 0.4.0 has it.
- **Symptom:** a broker of 256 MiB with 11,000 replicas exits with an OutOfMemoryError when 10,500 TLS clients connect at once (3 of 3 runs).
- **Cause:** nothing bounded the handshakes in progress, which hold twice as much as idle connections. All advanced together, so few completed.
- **Fix:** [a bound for each listener](../../decisions/platform/tls-handshake-loops.md#a-bound-on-handshakes-in-progress), of one per 256 KiB of heap. In two reruns all clients were served within 30 s, with 176 MiB live.
  14,000 clients, beyond the connection limit, ended nothing either (199 MiB live). Another run, short of CPU and with more traffic, also had no exit, but served only a sixth of the clients in 40 s.
- **Cost:** while handshakes wait, a healthy client that pauses for over 5 s can be closed, and reconnects.
  Newer handshakes overtake a waiting one, so its wait has no bound while stalled ones arrive faster than permits expire.
  In [an independent test](../../checks/retention-check-and-offset-rewrite-fixes.md) at 256 MiB, 77 of 180 healthy clients exceeded a timeout of 10 s with 300 stalled handshakes per second, and none with 100.
- **What failed:** aab6a228a closed a handshake after 1 to 2 s. In [an independent test](../../checks/handshake-and-buffer-fixes.md), 3,500 clients that needed 3 s then kept the queue full with their retries, and 36 connected in 50 s.
  With 5 to 10 s, all connected within 16 s and none was closed. The original case again served all clients, with 192 MiB live. Each ran once. Clients that need over 5 s can still lock each other out.
- **Remaining:** established connections are in no share. At their bound, TLS ones take three eighths of the heap, which the shares also count on. A renegotiation takes no permit.
- **Test:** `HandshakeLimitTest`, `HandshakeQueueTest`.
- **Expected to fail:** `ResourceBudgetTest.fitsTheAdmittedTlsConnectionsBesideFullShares`, which adds the measured size of a connection to the shares. No run has filled both.
  For the unbounded wait: `HandshakeQueueTest.startsAWaitingHandshakeWhileStalledOnesKeepArriving`.
