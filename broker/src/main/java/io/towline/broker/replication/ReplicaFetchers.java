package io.towline.broker.replication;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.node.ControllerChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Assigns each follower to the fetcher for its leader. Used by the metadata thread only. */
public final class ReplicaFetchers {
  /** The bytes that all responses together may hold, which bounds a catch-up from many leaders. */
  private static final int TOTAL_RESPONSE_BYTES = 128 << 20;

  private record Route(LeaderFetcher fetcher, PartitionReplica replica, int leaderEpoch) {}

  private final LocalBroker broker;
  private final Peers peers;
  private final FetchLimits limits;
  private final CatchUpFetcher catchUpFetcher;
  private final FailoverRequests failoverRequests;
  private final Map<Integer, LeaderFetcher> fetchers = new ConcurrentHashMap<>();
  private final Map<Integer, ProducerStateFetcher> stateFetchers = new ConcurrentHashMap<>();
  private final Map<PartitionId, Route> routes = new HashMap<>();
  private final Map<LeaderFetcher, List<Runnable>> changes = new LinkedHashMap<>();

  public ReplicaFetchers(
      LocalBroker broker,
      Peers peers,
      Peers catchUpPeers,
      ControllerChannel controller,
      FetchLimits limits) {
    this.broker = broker;
    this.peers = peers;
    this.limits = limits;
    catchUpFetcher = new CatchUpFetcher(broker, catchUpPeers, limits);
    failoverRequests = new FailoverRequests(broker, controller);
    broker.getLease().setMassFailoverListener(failoverRequests::requestFailovers);
  }

  /** Makes {@code replica} follow {@code leaderId} from the next {@link #commitChanges}. */
  public void addReplica(PartitionReplica replica, int leaderId, int leaderEpoch) {
    LeaderFetcher fetcher =
        fetchers.computeIfAbsent(
            leaderId,
            id ->
                new LeaderFetcher(
                    broker,
                    id,
                    peers,
                    catchUpFetcher,
                    failoverRequests,
                    limits,
                    this::getMaxResponseBytes,
                    this::requestProducerState));
    var route = new Route(fetcher, replica, leaderEpoch);
    if (!route.equals(routes.get(replica.getId()))) {
      stopFollowing(replica.getId());
      routes.put(replica.getId(), route);
      addChange(fetcher, () -> fetcher.add(replica, leaderEpoch));
    }
  }

  public void stopFollowing(PartitionId id) {
    Route route = routes.remove(id);
    if (route != null) {
      addChange(route.fetcher, () -> route.fetcher.remove(id));
    }
  }

  /** Requests the producer state that {@code replica} lacks, in either role. Thread-safe. */
  public void requestProducerState(PartitionReplica replica) {
    for (int sourceId : replica.getStateTransfer().listSourceIds()) {
      stateFetchers
          .computeIfAbsent(sourceId, id -> new ProducerStateFetcher(broker, id, peers))
          .addReplica(replica);
    }
  }

  /** Hands each fetcher its changes at once, so that one request carries them all. */
  public void commitChanges() {
    changes.forEach((fetcher, tasks) -> fetcher.update(tasks));
    changes.clear();
  }

  public void close() {
    fetchers.values().forEach(fetcher -> fetcher.update(List.of(fetcher::close)));
  }

  private void addChange(LeaderFetcher fetcher, Runnable task) {
    changes.computeIfAbsent(fetcher, _ -> new ArrayList<>()).add(task);
  }

  private int getMaxResponseBytes() {
    return Math.min(limits.maxResponseBytes(), TOTAL_RESPONSE_BYTES / Math.max(1, fetchers.size()));
  }
}
