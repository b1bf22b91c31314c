# N-622: a broker did not start if its authorizer read from it

- **Found by:** an independent test of the fix of [N-428](N-428-failed-authorizer-start.md), 252e55ed. No release has it.
- **Symptom:** a plug-in that lists topics through an early listener, before it completes the start of the inter-broker listener, never started. It does on stock and on release 0.4.0.
- **Cause:** the broker opened no listener and stayed fenced until the inter-broker listener's start was complete.
- **Fix:** it waits for the start of any one of its listeners. Until then, no plug-in can read from it. Opening the listeners of a fenced broker would not suffice, since clients send their requests only to unfenced ones.
- **Cost:** with an early listener, a broker can lead partitions while its other listeners still close connections, as on stock. A failed start still halts it.
- **Test:** `SlowAuthorizerStartTest.brokerStartsIfItsAuthorizerReadsThroughAnEarlyListener`.
