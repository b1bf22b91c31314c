# C-600: A load generator never sees the marker that ends its run

- **Found by:** two runs of a zone's loss on 1,008 brokers
- **Symptom:** In each run, one of seven generators stayed in `FleetRun.waitForMarker`, so its records were not read back.
- **Cause:** Stock 4.4.0's admin client, not a response of Towline. From a heap dump of the second run:
  - The client's only connection was to broker 178, opened 10 s after that broker was frozen. The kernel accepted it, and the later
    power loss sent no reset. Its `ApiVersions` request had been in flight for 280 s; the timeout of that request is one hour.
  - `leastLoadedNode` prefers a connection in setup to a new one, so every call waited for broker 178, although the client knew all 1,008.
  - The client closes a connection that is not ready after `request.timeout.ms` (20 s), but each call that fails deletes that deadline.
    The calls' timeout was 10 s, so the deadline never passed.

  That 10 s timeout was the attempted fix after the first run, which has no heap dump. There the admin thread used no CPU time after the freeze.
  This fits the client's source: it sleeps until the call's deadline (240 s), not until the request's.
- **Wrong guesses:** A duplicate broker id in `DescribeCluster`, an empty broker list, and stale metadata on a broker.
- **Fix:** `TopicWaiter` has its own admin client, bounds each wait for a future to 10 s, and replaces the client after a timeout.
- **Cost:** One more admin client while a generator waits. The generators' other admin calls can still wait 240 s for a frozen broker.
- **Test:** `TopicWaiterTest`. Also one run each of the real client against a mock broker, with all timeouts divided by 10. For 3 s, the mock made
  old and new connections permanently silent. After that, the first loop's call ended after 21 s (its deadline), the second loop had not
  seen the topic after 35 s, and `TopicWaiter` saw it after 0.4 s.
