package io.towline.simulator.cluster;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Creates topics of unique names through brokers and deletes them again, with one request each. No
 * request may take effect twice or be refused because of its own effect, and a broker that confirms
 * a change must have it.
 */
final class ForwardingClients {
  private static final String NAME_PREFIX = "forwarded-";
  private static final int TIMEOUT_MS = 30_000;

  /** A broker that has waited this long for its own metadata answers without it. */
  private static final int VISIBILITY_TIMEOUT_MS = 5_000;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Map<String, Long> creationEndOffsets = new HashMap<>();
  private final Set<String> refusedNames = new HashSet<>();
  private int topicCount;
  private boolean isStopped;

  ForwardingClients(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    cluster.getHistory().addRecordListener(this::checkRecord);
  }

  void start(int meanIntervalMs) {
    if (!isStopped) {
      createTopic(NAME_PREFIX + topicCount++);
      scheduler.scheduleMs(
          scheduler.getRandom().nextInt(2 * meanIntervalMs), () -> start(meanIntervalMs));
    }
  }

  void stop() {
    isStopped = true;
  }

  private void checkRecord(MetadataRecord record) {
    if (record instanceof TopicRecord topic && refusedNames.contains(topic.name())) {
      throw new SafetyViolation(
          "Wrong answer: topic %s was created after its refusal".formatted(topic.name()));
    }
    if (record instanceof TopicRecord topic
        && topic.name().startsWith(NAME_PREFIX)
        && creationEndOffsets.put(topic.name(), cluster.getHistory().getLatestImage().endOffset())
            != null) {
      throw new SafetyViolation(
          "At most once: one request created topic %s twice".formatted(topic.name()));
    }
  }

  private void createTopic(String name) {
    QuorumNode node = scheduler.pickRandom(cluster.getBrokerNodes());
    SimulatedBroker broker = cluster.findBroker(node.getId());
    long startMs = scheduler.getNowMs();
    var topic = new CreateTopicsRequest.Topic(name, 1, (short) 1, List.of(), List.of());
    cluster.sendRequest(
        node,
        new CreateTopicsRequest(List.of(topic), 0, false),
        TIMEOUT_MS,
        response -> {
          if (response != null && checkAnswer(name, response.topics().getFirst().errorCode())) {
            if (broker != null
                && broker.equals(cluster.findBroker(node.getId()))
                && scheduler.getNowMs() - startMs < VISIBILITY_TIMEOUT_MS) {
              checkVisible(name, broker);
            }
            deleteTopic(name);
          }
        });
  }

  private void deleteTopic(String name) {
    var request =
        new DeleteTopicsRequest(
            List.of(new DeleteTopicsRequest.Topic(name, Uuid.ZERO)), List.of(), 0);
    cluster.sendRequest(
        scheduler.pickRandom(cluster.getBrokerNodes()),
        request,
        TIMEOUT_MS,
        response -> {
          if (response != null) {
            checkAnswer(name, response.responses().getFirst().errorCode());
          }
        });
  }

  /** Returns whether the change was confirmed. */
  private boolean checkAnswer(String name, short errorCode) {
    ErrorCode error = ErrorCode.forCode(errorCode);
    switch (error) {
      case NONE -> scheduler.countEvent("forwarded change confirmed");
      case REQUEST_TIMED_OUT -> scheduler.countEvent("forwarded change timed out");
      case INVALID_REPLICATION_FACTOR, NOT_ENOUGH_REPLICAS -> {
        refusedNames.add(name);
        if (creationEndOffsets.containsKey(name)) {
          throw new SafetyViolation(
              "Wrong answer: a request for the created topic %s got %s".formatted(name, error));
        }
      }
      default ->
          throw new SafetyViolation(
              "At most once: the only request to change topic %s got %s".formatted(name, error));
    }
    return error == ErrorCode.NONE;
  }

  private void checkVisible(String name, SimulatedBroker broker) {
    long endOffset = broker.getReceivedImage().endOffset();
    if (endOffset < creationEndOffsets.getOrDefault(name, Long.MAX_VALUE)) {
      throw new SafetyViolation(
          "Wrong answer: a broker confirmed topic %s, which its metadata at offset %d lacks"
              .formatted(name, endOffset));
    }
  }
}
