package io.towline.controller.balance;

import io.towline.config.Config;
import io.towline.controller.balance.load.BackgroundWork;
import io.towline.controller.balance.load.LoadCollector;
import io.towline.controller.balance.plan.DirectoryPlanner;
import io.towline.controller.balance.plan.DirectoryPlanner.DirectoryMove;
import io.towline.controller.comparison.BrokerChannel;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.AlterReplicaLogDirsRequest;
import io.towline.protocol.message.data.AlterReplicaLogDirsResponse;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one replica at a time between the log directories of each broker, after its samples. The
 * broker reports a move in progress itself, so nothing is stored.
 */
final class DirectoryBalancer implements LoadCollector.ResponseListener {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryBalancer.class);

  private final BrokerChannel channel;
  private final BackgroundWork background;
  private final int maxDiskPercent;
  private final long timeoutMs;

  /** When each broker with uneven directories may start moves for that reason. */
  private final Map<Integer, Long> dueTimesMs = new HashMap<>();

  /** When each broker that has refused a move is asked again. */
  private final Map<Integer, Long> retryTimesMs = new HashMap<>();

  DirectoryBalancer(Config config, BrokerChannel channel, BackgroundWork background) {
    this.channel = channel;
    this.background = background;
    maxDiskPercent = config.get(BalanceSettings.MAX_DISK_PERCENT);
    timeoutMs = config.get(BalanceSettings.IMBALANCE_TIMEOUT_MS);
  }

  @Override
  public void handleResponse(LoadCollector.Sample sample) {
    MetadataImage image = sample.image();
    int brokerId = sample.broker().id();
    DescribeLogDirsResponse response = sample.response();
    dueTimesMs.keySet().removeIf(id -> image.getBroker(id) == null);
    retryTimesMs.values().removeIf(retryMs -> retryMs <= sample.timeMs());
    if (response.results().size() < 2
        || !BrokerRoles.isRepairing(image)
        || retryTimesMs.containsKey(brokerId)) {
      return;
    }
    Futures.handleResult(
        background.submit(() ->
            DirectoryPlanner.findMove(
                response, maxDiskPercent, (name, index) -> isManual(image, name, index))),
        (result, _) -> {
          if (result != null && result.isPresent()) {
            long dueMs = dueTimesMs.computeIfAbsent(brokerId, _ -> sample.timeMs() + timeoutMs);
            if (result.get().isRepair()
                || BalanceStore.getRun(image) != BalanceStore.Run.NONE
                || sample.timeMs() >= dueMs) {
              dueTimesMs.put(brokerId, result.get().isRepair() ? dueMs : sample.timeMs());
              sendMove(sample, result.get());
            }
          } else if (!DirectoryPlanner.isMoving(response)) {
            dueTimesMs.remove(brokerId);
          }
        });
  }

  private static boolean isManual(MetadataImage image, String topicName, int index) {
    Topic topic = image.getTopic(topicName);
    return topic == null
        || index < 0
        || BalanceStore.getManualPartitions(image, topic.id()).test(index);
  }

  private void sendMove(LoadCollector.Sample sample, DirectoryMove move) {
    Broker broker = sample.broker();
    LOG.info(
        "Moving {}-{} to directory {} of broker {}",
        move.topicName(),
        move.index(),
        move.path(),
        broker.id());
    var topic = new AlterReplicaLogDirsRequest.Topic(move.topicName(), new int[] {move.index()});
    var request =
        new AlterReplicaLogDirsRequest(
            List.of(new AlterReplicaLogDirsRequest.Directory(move.path(), List.of(topic))));
    Futures.handleResult(
        channel.send(broker, sample.listenerIndex(), request),
        (response, _) -> {
          ErrorCode error = response == null ? ErrorCode.NONE : findError(response);
          if (error != ErrorCode.NONE) {
            retryTimesMs.put(broker.id(), sample.timeMs() + timeoutMs);
            LOG.warn(
                "Broker {} refuses to move {}-{} between its directories: {}; retrying in {} ms. See docs/operations/balancing.md#permissions",
                broker.id(),
                move.topicName(),
                move.index(),
                error,
                timeoutMs);
          }
        });
  }

  private static ErrorCode findError(AlterReplicaLogDirsResponse response) {
    return response.results().stream()
        .flatMap(topic -> topic.partitions().stream())
        .map(partition -> ErrorCode.forCode(partition.errorCode()))
        .findFirst()
        .orElse(ErrorCode.NONE);
  }
}
