package io.towline.simulator.cluster;

import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.metadata.Topic;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** Delays single requests of transactions, so that they arrive after their own retries. */
final class TransactionDelays {
  private static final int MAX_INTERVAL_MS = 1_000;
  private static final int MAX_DELAY_MS = 5_000;
  private static final int MAX_RETURN_LEAD_MS = 100;
  private static final List<Class<?>> REQUEST_TYPES =
      List.of(
          InitProducerIdRequest.class,
          AddPartitionsToTxnRequest.class,
          ProduceRequest.class,
          TxnOffsetCommitRequest.class,
          EndTxnRequest.class,
          WriteTxnMarkersRequest.class);

  /** The topics whose leaders receive the requests that end a transaction. */
  private static final Map<Class<?>, String> DESTINATION_TOPICS =
      Map.of(
          EndTxnRequest.class,
          TransactionCoordinator.TOPIC,
          WriteTxnMarkersRequest.class,
          TransactionClients.TOPIC_NAME);

  private TransactionDelays() {}

  /** Repeats the fault until {@code endTimeMs}. */
  static void start(SimulatedCluster cluster, long endTimeMs) {
    Scheduler scheduler = cluster.getScheduler();
    scheduler.scheduleMs(
        scheduler.getRandom().nextInt(MAX_INTERVAL_MS),
        () -> {
          if (scheduler.getNowMs() < endTimeMs) {
            delayNextRequest(cluster, scheduler.pickRandom(REQUEST_TYPES));
            start(cluster, endTimeMs);
          }
        });
  }

  private static void delayNextRequest(SimulatedCluster cluster, Class<?> type) {
    Scheduler scheduler = cluster.getScheduler();
    SimulatedNetwork network = cluster.getQuorum().getNetwork();
    var isDelayed = new AtomicBoolean();
    SimulatedNetwork.BlockRule rule =
        network.block(message -> type.isInstance(message.body()) && !isDelayed.getAndSet(true));
    int delayMs = scheduler.getRandom().nextInt(SimulatedCluster.CLIENT_TIMEOUT_MS, MAX_DELAY_MS);
    String topicName = DESTINATION_TOPICS.get(type);
    if (topicName != null && scheduler.getRandom().nextBoolean()) {
      moveLeadersDuringDelay(cluster, topicName, delayMs);
    }
    scheduler.scheduleMs(
        delayMs,
        () -> {
          if (isDelayed.get()) {
            scheduler.countEvent(type.getSimpleName() + " delayed");
            scheduler.trace(() -> "fault: a delayed " + type.getSimpleName() + " arrives");
          }
          network.unblock(rule);
        });
  }

  /** Lets another leader serve the retry, and the first one return just before the delay ends. */
  private static void moveLeadersDuringDelay(
      SimulatedCluster cluster, String topicName, int delayMs) {
    Scheduler scheduler = cluster.getScheduler();
    Topic topic = cluster.getHistory().getLatestImage().getTopic(topicName);
    if (topic == null) {
      return;
    }
    scheduler.scheduleMs(
        SimulatedCluster.CLIENT_TIMEOUT_MS / 2,
        () -> LeaderRotation.rotateLeaders(cluster, topic, 1));
    scheduler.scheduleMs(
        delayMs - scheduler.getRandom().nextInt(MAX_RETURN_LEAD_MS),
        () -> LeaderRotation.rotateLeaders(cluster, topic, 0));
  }
}
