# N-13: Metadata listed no broker before the first unfencing

**Found by:** an independent test of third-party clients.

**How it showed:** librdkafka's admin client connected as soon as the first broker's port opened, and then waited its whole timeout for a
controller.

**Cause:** The listeners open before the unfencing, and Metadata lists only unfenced brokers. That client does not ask again.

**Fix:** `LiveBrokerGate` holds such a request for up to 2 s, and then closes the connection.

**Test:** `LiveBrokerGateTest`.

**Cost:** While every broker is fenced, none answers Metadata.

**Of the same kind:** DescribeCluster, and the last broker's shutdown.
