# T-80: in a quorum outage, a coordinator ignores its follower's later metadata

**Closed under current Towline controllers** by the [name reuse barrier](../../decisions/controller/name-reuse-barrier.md). Under others, the comparison below was removed:
a coordinator refuses for the offset alone (`PeerMetadataTest`).

- **Found by:** an independent check of client histories.
- **Symptom:** a coordinator was paused for 2 s, a topic was re-created, and the quorum failed. The coordinator returned the old topic's offset, and acknowledged a
  commit that it deleted once the quorum was back.
- **Cause:** [T-16](T-016-lagging-coordinator.md)'s relayed query needs a controller, and `MetadataLag` took its silence for an unchanged cluster.
- **Fix:** after 500 ms without an answer, `TopicComparison` asks the coordinator's followers and up to three other brokers for their metadata offset. That is
  `finalizedFeaturesEpoch` in ApiVersions, which Towline now advances with every image, as stock does. If one is at least three records ahead, it reads that broker's topic ids.
  If a name has another id there, requests that name topics are refused retriably until the image has caught up. Refusing for the offset alone would stop groups
  in every outage that interrupts the delivery of a batch.
- **Test:** `RelayedOffsetQueryTest`. On real processes, the original case is refused during the outage and correct afterwards, also with a stock follower.
  With other topics created in place of the re-creation, the coordinator serves during the outage.
- **Cost:** a coordinator that lacks a re-creation refuses such requests for all topics until the quorum returns. Any other lag costs one Metadata request for all topics,
  during which they are refused too.
- **Of the same kind:** transaction markers and verifications share the check.
- **Open:** T-16 remains if no peer reports the re-creation in time: each lacks it, is unreachable, runs 0.2.0, or denies Describe on the topic to the brokers' principal.
