package io.towline.broker.client;

import io.netty.util.AttributeKey;
import io.towline.metadata.Broker;
import io.towline.metadata.Cluster;
import io.towline.network.Connection;
import io.towline.raft.MonotonicClock;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Stores the broker list of each connection's latest Metadata response. Thread-safe. */
public final class BrokerLists {
  /** Twice the default refresh interval of librdkafka, kafka-python and the Java client. */
  public static final long MAX_AGE_MS = 600_000;

  private static final AttributeKey<SentList> SENT_LIST =
      AttributeKey.valueOf(BrokerLists.class, "sentList");

  /** The connections that have read one image share an instance. */
  private static final class UnfencedIds {
    private final int[] sortedIds;

    UnfencedIds(Cluster cluster) {
      sortedIds =
          cluster
              .brokers()
              .streamValues()
              .filter(broker -> !broker.isFenced())
              .mapToInt(Broker::id)
              .toArray();
    }

    boolean containsId(int brokerId) {
      return Arrays.binarySearch(sortedIds, brokerId) >= 0;
    }
  }

  private record SentList(UnfencedIds ids, long timeMs) {}

  private record CachedIds(Cluster cluster, UnfencedIds ids) {}

  private volatile @Nullable CachedIds cache;

  @SuppressWarnings("ReferenceEquality") // A change of a registration creates a new Cluster.
  public void recordResponse(Connection connection, Cluster cluster) {
    CachedIds cached = cache;
    if (cached == null || cached.cluster() != cluster) {
      cached = new CachedIds(cluster, new UnfencedIds(cluster));
      cache = cached;
    }
    connection.attributes().attr(SENT_LIST).set(new SentList(cached.ids(), MonotonicClock.getMs()));
  }

  /**
   * Selects the ids that the connection's list lacks, or none if no client still uses that list.
   */
  public static IntPredicate selectOmittedIds(Connection connection) {
    SentList list = connection.attributes().attr(SENT_LIST).get();
    return list == null || MonotonicClock.getMs() - list.timeMs() >= MAX_AGE_MS
        ? _ -> false
        : brokerId -> !list.ids().containsId(brokerId);
  }
}
