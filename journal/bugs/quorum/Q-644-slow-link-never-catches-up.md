# Q-644: a lagging broker on a slow link never catches up (open)

- **Found by:** an independent test of the metadata path.
- **Symptom:** At 3 Mbit/s, a broker received 21 MB in 60 s for a backlog of 6 MB, applied none, and stayed unfenced without a warning. A snapshot does the same at 4 Mbit/s. At 8 Mbit/s it takes 6 s. Stock shares it.
- **Cause:** A response of 1 MiB outlasts the fixed timeout of 2 s that `Outbox` sets, and is requested again at the same size.
- **Fix, not built:** Extend the timeout while bytes arrive, or halve the size after a timeout.
- **Test:** `KnownSlowLinkBugsTest.brokerCatchesUpOverALinkOf3Megabits`, expected to fail.
