package io.towline.broker.transaction;

import static java.util.Objects.requireNonNull;

import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.coordinator.MetadataLag;
import io.towline.broker.forward.QuorumPosition;
import io.towline.broker.replication.Peers;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.metadata.Broker;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.Futures;
import io.towline.network.VersionRange;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Asks for the high watermark of the metadata log. If no controller answers, it also asks through
 * other brokers, which tells a quorum outage from a failure of this broker's links to the quorum.
 * Thread-safe.
 */
final class RelayedOffsetQuery {
  private static final int DIRECT_TIMEOUT_MS = 250;
  private static final int COMPARISON_DELAY_MS = 500;
  private static final int RELAY_TIMEOUT_MS = 1_000;
  private static final int MAX_RELAY_COUNT = 3;

  private final int brokerId;
  private final CoordinatorThread thread;
  private final Supplier<CompletableFuture<Long>> directQuery;
  private final BatchingChannel<DescribeQuorumRequest, DescribeQuorumResponse> channel;
  private final TopicComparison comparison;

  RelayedOffsetQuery(
      int brokerId,
      Peers peers,
      CoordinatorThread thread,
      Supplier<CompletableFuture<Long>> directQuery) {
    this.brokerId = brokerId;
    this.thread = thread;
    this.directQuery = directQuery;
    channel =
        new BatchingChannel<>(
            peers, thread.images(), List::getFirst, VersionRange.ALL, RELAY_TIMEOUT_MS);
    comparison = new TopicComparison(peers, thread.images(), thread);
  }

  /** Returns -1 if {@code directQuery} fails before another broker has answered. */
  CompletableFuture<Long> queryHighWatermark() {
    CompletableFuture<Long> result = queryAndCompare(_ -> false);
    thread.schedule(
        () -> {
          if (!result.isDone()) {
            selectRelays().forEach(relayId -> queryRelay(relayId, result));
          }
        },
        DIRECT_TIMEOUT_MS);
    return result;
  }

  /**
   * Asks only the quorum for its offset, and compares topics with other brokers if it is silent or
   * refuses, or if the image keeps lagging.
   */
  CompletableFuture<Long> queryWithoutRelays() {
    return queryAndCompare(offset ->
        offset < 0
            || offset - thread.getMetadata().endOffset() > MetadataLag.SAFE_LAG_RECORD_COUNT);
  }

  private CompletableFuture<Long> queryAndCompare(LongPredicate needsComparison) {
    var result = new CompletableFuture<Long>();
    Futures.handleResult(directQuery.get(), (offset, _) -> result.complete(requireNonNull(offset)));
    thread.schedule(
        () -> {
          if (!result.isDone() || needsComparison.test(result.resultNow())) {
            selectRelaysAndFollowers().forEach(comparison::compareWithBroker);
          }
        },
        COMPARISON_DELAY_MS);
    return result;
  }

  long getReplacementOffset() {
    return comparison.getReplacementOffset();
  }

  boolean isReplaced(Uuid topicId) {
    return comparison.isReplaced(topicId);
  }

  /** A coordinator that can still write reaches its followers, but perhaps no other broker. */
  private Set<Integer> selectRelaysAndFollowers() {
    var ids = new TreeSet<>(selectRelays());
    for (String name : List.of(GroupCoordinator.TOPIC, TransactionCoordinator.TOPIC)) {
      Topic topic = thread.getMetadata().getTopic(name);
      for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
        Partition partition = topic.requirePartition(index);
        if (partition.leader() == brokerId) {
          Arrays.stream(partition.isr()).filter(id -> id != brokerId).forEach(ids::add);
        }
      }
    }
    return ids;
  }

  private List<Integer> selectRelays() {
    var ids = new ArrayList<Integer>();
    for (Broker broker : thread.getMetadata().getBrokers()) {
      if (broker.id() != brokerId && !broker.isFenced()) {
        ids.add(broker.id());
      }
    }
    Collections.shuffle(ids, thread.random());
    return ids.subList(0, Math.min(ids.size(), MAX_RELAY_COUNT));
  }

  private void queryRelay(int relayId, CompletableFuture<Long> result) {
    channel.sendCall(
        relayId,
        new BatchingChannel.Call<>(
            result,
            QuorumRequests.DESCRIBE_QUORUM,
            result::isDone,
            response -> {
              if (response != null) {
                QuorumPosition.readResponse(response)
                    .map(QuorumPosition::highWatermark)
                    .filter(offset -> offset >= 0)
                    .ifPresent(result::complete);
              }
            }));
  }
}
