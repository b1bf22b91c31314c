# Q-23: a node tries only the first address of a name

- **Found by:** an independent test of the quorum.
- **Symptom:** A broker never found the quorum while that address accepted connections and did not answer.
- **Cause:** Every connection attempt began at the first address.
- **Fix:** After a failed connection, a sender begins at the next one.
- **Test:** `SenderTest.triesTheNextAddressAfterOneThatAcceptsAndDoesNotServe`.
- **Cost:** None.
- **Same kind:** Every sender shares this code. A new sender still begins at the first address.

An independent check then found that any timeout moved a sender to the next address. If that one dropped SYNs, a controller's pause of 3 s
fenced a healthy broker. A sender now moves on only if the connection never completed its setup
(`SenderTest.reconnectsToTheSameAddressAfterARequestTimesOut`). After a failed setup, an unreachable address still costs the setup timeout.

`Dialer`'s fallback within one attempt always failed, as in 0.2.0, because it reused a handler that is not `@Sharable`. A killed broker
whose name has two addresses was therefore fenced only at its session timeout. Each channel now gets its own handler, and the attempt
reports a refusal only if every address refuses (`SenderTest.triesEveryAddressInOneAttempt` and
`.reportsNoRefusalWhileAnAddressDropsConnections`). An address that drops SYNs after one that refuses now costs the setup timeout.
