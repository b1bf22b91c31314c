# U-702: `towline up` did not exit after SIGTERM

- **Found by:** an independent test of the status page.
- **Symptom:** it happened once, after some nodes had been killed and started again outside the command. The shutdown hook waited while it held the lock of `LocalCluster`.
- **Cause:** each node that did not exit got its own 30 s, one after another. With three paused brokers, the command took 90 s. That matches the observed stack, but the original steps exited within 1 s, and two dead controllers within 7 s.
- **Fix:** the brokers share one timeout, and so do the controllers. The waits no longer depend on the common thread pool.
- **Cost:** a broker that needs over 30 s is killed, whatever its position in the list.
- **Test:** `LocalClusterTest.hungNodesShareOneTimeout`.
