package io.towline.broker.activity;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Replicas;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.network.ClientTraffic;
import io.towline.protocol.extension.BrokerActivity;
import io.towline.protocol.extension.BrokerActivity.GroupLag;
import io.towline.protocol.extension.BrokerActivity.ReplicaCopy;
import io.towline.protocol.extension.BrokerActivity.Traffic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Computes a broker's {@link BrokerActivity} from its own replicas and groups. Thread-safe. */
public final class ActivityMeter {
  private static final long MAX_LAG_AGE_MS = 5_000;

  private record Sample(
      long sizeBytes,
      Traffic total,
      List<Traffic> topics,
      List<Traffic> partitions,
      List<Traffic> clients,
      List<ReplicaCopy> copies) {}

  private final int brokerId;
  private final Replicas replicas;
  private final GroupLagMonitor lagMonitor;
  private final LongSupplier clockMs;
  private final Object lagLock = new Object();

  private volatile Sample sample =
      new Sample(0, new Traffic("", 0, 0), List.of(), List.of(), List.of(), List.of());
  private volatile List<GroupLag> lags = List.of();

  @GuardedBy("this")
  private long sampleTimeMs;

  @GuardedBy("this")
  private Map<PartitionId, CopyProgress> progressById = Map.of();

  @GuardedBy("lagLock")
  private CompletableFuture<?> lagRound = CompletableFuture.completedFuture(null);

  @GuardedBy("lagLock")
  private long nextLagRoundMs = Long.MIN_VALUE;

  public ActivityMeter(
      int brokerId, Replicas replicas, GroupLagMonitor lagMonitor, LongSupplier clockMs) {
    this.brokerId = brokerId;
    this.replicas = replicas;
    this.lagMonitor = lagMonitor;
    this.clockMs = clockMs;
    sampleTimeMs = clockMs.getAsLong();
  }

  /** Computes the rates since the previous call, in which {@code clients} were counted. */
  public synchronized void takeSample(List<ClientTraffic> clients) {
    long nowMs = clockMs.getAsLong();
    long intervalMs = Math.max(1, nowMs - sampleTimeMs);
    sampleTimeMs = nowMs;
    var partitions = new ArrayList<Traffic>();
    var topics = new HashMap<String, Traffic>();
    replicas
        .getBroker()
        .getTraffic()
        .takeReplicaBytes(replicas.getAll())
        .forEach((replica, bytes) -> {
          Traffic rates =
              computeRates(formatName(replica), bytes.produced(), bytes.consumed(), intervalMs);
          partitions.add(rates);
          topics.merge(
              replica.getTopic(),
              new Traffic(replica.getTopic(), rates.producedByteRate(), rates.consumedByteRate()),
              Traffic::add);
        });
    sample =
        new Sample(
            replicas.getAll().stream().mapToLong(replica -> replica.getLog().getSizeBytes()).sum(),
            partitions.stream().reduce(new Traffic("", 0, 0), Traffic::add),
            Traffic.selectBusiest(topics.values().stream()),
            Traffic.selectBusiest(partitions.stream()),
            Traffic.selectBusiest(
                clients.stream()
                    .map(client ->
                        computeRates(
                            client.clientId(),
                            client.producedBytes(),
                            client.consumedBytes(),
                            intervalMs))),
            listCopies(nowMs));
  }

  /** Measures the groups' lag unless that is recent. The future never fails. */
  public CompletableFuture<?> refreshLags() {
    synchronized (lagLock) {
      if (lagRound.isDone() && clockMs.getAsLong() >= nextLagRoundMs) {
        nextLagRoundMs = clockMs.getAsLong() + MAX_LAG_AGE_MS;
        lagRound =
            lagMonitor
                .measureLags(Thread::startVirtualThread)
                .exceptionally(_ -> List.of())
                .thenAccept(result -> lags = result);
      }
      return lagRound.copy();
    }
  }

  /** Returns the latest sample and lags. It neither blocks nor measures. */
  public BrokerActivity getActivity(String pageAddress) {
    boolean isLagCurrent;
    synchronized (lagLock) {
      isLagCurrent = lagRound.isDone() && clockMs.getAsLong() < nextLagRoundMs;
    }
    Sample latest = sample;
    return new BrokerActivity(
        pageAddress,
        latest.sizeBytes(),
        latest.total().producedByteRate(),
        latest.total().consumedByteRate(),
        latest.topics(),
        latest.partitions(),
        latest.clients(),
        latest.copies(),
        isLagCurrent,
        lags);
  }

  @GuardedBy("this")
  private List<ReplicaCopy> listCopies(long nowMs) {
    MetadataImage image = replicas.getBroker().getImage();
    var copies = new ArrayList<ReplicaCopy>();
    var nextProgress = new HashMap<PartitionId, CopyProgress>();
    for (PartitionReplica replica : replicas.getAll()) {
      Partition state = image.getPartition(replica.getId().topicId(), replica.getId().index());
      if (state != null
          && BrokerIds.contains(state.addingReplicas(), brokerId)
          && !state.isInIsr(brokerId)) {
        long lag = replica.getFetches().getFollowerLag();
        CopyProgress progress =
            progressById
                .getOrDefault(replica.getId(), CopyProgress.start(nowMs))
                .recordLag(lag, nowMs);
        nextProgress.put(replica.getId(), progress);
        copies.add(
            new ReplicaCopy(
                formatName(replica),
                brokerId,
                replica.getLog().getSizeBytes(),
                Math.max(0, replica.getLog().getEndOffset() - replica.getLog().getStartOffset()),
                lag,
                nowMs - progress.timeMs()));
      }
    }
    progressById = nextProgress;
    return ReplicaCopy.selectSlowest(copies.stream());
  }

  private static Traffic computeRates(
      String name, long producedBytes, long consumedBytes, long intervalMs) {
    return new Traffic(name, producedBytes * 1000 / intervalMs, consumedBytes * 1000 / intervalMs);
  }

  private static String formatName(PartitionReplica replica) {
    return replica.getTopic() + "-" + replica.getId().index();
  }
}
