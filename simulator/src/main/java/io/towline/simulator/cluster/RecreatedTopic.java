package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes and creates one topic on request. Once its name is reused, no broker may acknowledge a
 * record into its predecessor, and no unfenced broker may have that predecessor.
 */
final class RecreatedTopic {
  private static final String NAME = "recreated";
  private static final int STEP_INTERVAL_MS = 50;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private Uuid predecessorId = Uuid.ZERO;

  RecreatedTopic(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
  }

  /** Starts the requests and the checks, which first create the topic. */
  void start() {
    Topic topic = findTopic();
    if (topic == null) {
      short replicationFactor = (short) scheduler.getRandom().nextInt(1, 3);
      var creation =
          new CreateTopicsRequest.Topic(NAME, 1, replicationFactor, List.of(), List.of());
      sendToController(new CreateTopicsRequest(List.of(creation), 0, false));
    } else if (topic.id().equals(predecessorId)) {
      var deletion = new DeleteTopicsRequest.Topic(null, predecessorId);
      sendToController(new DeleteTopicsRequest(List.of(deletion), List.of(), 0));
    } else if (!predecessorId.equals(Uuid.ZERO)) {
      cluster.getBrokerNodes().forEach(this::checkBroker);
    }
    scheduler.scheduleMs(STEP_INTERVAL_MS, this::start);
  }

  /** Starts to replace the topic, which must exist. */
  void beginRecreation() {
    predecessorId = requireNonNull(findTopic()).id();
  }

  boolean isRecreated() {
    Topic topic = findTopic();
    return topic != null && !topic.id().equals(predecessorId);
  }

  int[] getReplicaIds() {
    return requireNonNull(findTopic()).requirePartition(0).replicas();
  }

  private @Nullable Topic findTopic() {
    return cluster.getHistory().getLatestImage().getTopic(NAME);
  }

  private void sendToController(Request<?> request) {
    QuorumNode leader = cluster.getQuorum().findLeader();
    if (leader != null) {
      cluster.sendRequest(leader, request, _ -> {});
    }
  }

  private void checkBroker(QuorumNode node) {
    SimulatedBroker broker = cluster.findBroker(node.getId());
    if (broker == null || broker.getAppliedImage().getTopic(predecessorId) == null) {
      return;
    }
    scheduler.countEvent("name reused beside a broker that lacks the deletion");
    MetadataImage image = cluster.getHistory().getLatestImage();
    Broker registration = requireNonNull(image.getBroker(node.getId()));
    if (!registration.isFenced() && registration.epoch() == broker.getBrokerEpoch()) {
      throw new SafetyViolation(
          "Name reuse: unfenced broker %d has the deleted topic at offset %d"
              .formatted(node.getId(), image.endOffset()));
    }
    ByteBuffer batch =
        new RecordBatchBuilder()
            .append(DataClients.RECORD_TIMESTAMP_MS, null, ByteBuffer.allocate(Long.BYTES))
            .build(0, -1);
    var partition = new ProduceRequest.Partition(0, new Records.Memory(batch));
    var topic = new ProduceRequest.Topic("", predecessorId, List.of(partition));
    cluster.sendRequest(
        node,
        new ProduceRequest(null, (short) -1, SimulatedCluster.ATTEMPT_TIMEOUT_MS, List.of(topic)),
        response -> {
          if (response != null
              && response.responses().getFirst().partitionResponses().getFirst().errorCode() == 0) {
            throw new SafetyViolation(
                "Name reuse: broker %d acknowledged a record into the deleted topic"
                    .formatted(node.getId()));
          }
        });
  }
}
