# U-702: `towline up` did not exit after SIGTERM (open)

- **Found by:** an independent test of the status page.
- **Symptom:** it happened once, after some nodes had been killed and started again outside the command.
- **Cause:** not established. The shutdown hook waited while it held the lock of `LocalCluster`.
- **Left to try:** reproduce it, and bound each wait of `LocalCluster.close`. No fix has been attempted.
