package io.towline.coordinator.consumer;

import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupClient;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.Topic;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a transaction that may have records from a member's earlier ownership of a partition,
 * which another member can have processed meanwhile. A KIP-848 client loses and regains partitions
 * on a background thread, so its epoch does not show this.
 *
 * <p>{@link MemberAssignment} marks the partitions of a member that has expired, and a regained
 * partition whose offset the member had fetched in its earlier ownership. A mark ends when the
 * member fetches that partition's offset. It also ends with one refused transaction, because an
 * application that sets its own positions never fetches.
 */
public final class RegainedPartitions {
  /** A client rejoins directly after its refused heartbeat, so only a mass expiry exceeds this. */
  private static final int MAX_EXPIRED_COUNT = 1_024;

  private static final int OVERFLOW_BIT_COUNT = 1 << 20;

  private record Refusal(
      ConsumerGroup group, ConsumerMember member, Set<PartitionKey> partitions) {}

  /**
   * Of the group id and member id of expired members, whose rejoin looks like a first join. A
   * collision only marks the partitions of a new member.
   */
  private final IntLinkedOpenHashSet expiredHashes = new IntLinkedOpenHashSet();

  /**
   * A Bloom filter of the hashes that {@code expiredHashes} has dropped. It forgets none, and a
   * false positive is like a collision.
   */
  private final BitSet overflowFilter = new BitSet(0);

  /** By the id of a producer with an open transaction, which repeats a request after a timeout. */
  private final Map<Long, Refusal> refusals = new HashMap<>();

  /** Remembers the sender of {@code request} if it has an epoch but is not in {@code group}. */
  public void recordIfExpired(@Nullable Group group, ConsumerGroupHeartbeatRequest request) {
    if (request.memberEpoch() > ConsumerGroupHeartbeatRequest.JOIN_EPOCH
        && !(group instanceof ConsumerGroup consumer
            && consumer.members.find(request.memberId(), null) != null)) {
      expiredHashes.addAndMoveToLast(computeHash(request));
      if (expiredHashes.size() > MAX_EXPIRED_COUNT) {
        overflowFilter.set(computeBitIndex(expiredHashes.removeFirstInt()));
      }
    }
  }

  /** Marks the partitions of the sender of {@code request} if it had expired. */
  public void markIfRejoined(ConsumerGroup group, ConsumerGroupHeartbeatRequest request) {
    ConsumerMember member = group.members.find(request.memberId(), null);
    int hash = computeHash(request);
    if (member != null
        && (expiredHashes.remove(hash)
            || (request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_EPOCH
                && overflowFilter.get(computeBitIndex(hash))))) {
      member.assignment.markAllRegained();
      group.writer.saveAssignment(member);
    }
  }

  /** Refuses the offsets of a marked partition, and all later offsets of that transaction. */
  public void validateTransaction(
      ConsumerGroup group, OffsetCommitRequest request, long producerId) {
    ConsumerMember member = group.members.find(request.memberId(), null);
    if (member == null) {
      return;
    }
    var marked = new HashSet<PartitionKey>();
    for (OffsetCommitRequest.Topic topic : request.topics()) {
      for (OffsetCommitRequest.Partition partition : topic.partitions()) {
        var key = new PartitionKey(topic.topicId(), partition.partitionIndex());
        if (member.assignment.getRegained().contains(key)) {
          marked.add(key);
        }
      }
    }
    if (!marked.isEmpty() || refusals.containsKey(producerId)) {
      refusals.putIfAbsent(producerId, new Refusal(group, member, marked));
      throw ConsumerGroup.createStaleEpochError(member);
    }
  }

  /** Clears the marks for which the transaction of {@code producerId} was refused. */
  public void endTransaction(long producerId) {
    Refusal refusal = refusals.remove(producerId);
    if (refusal != null) {
      clearMarks(refusal.group, refusal.member, refusal.partitions);
    }
  }

  /** Clears the marks of the partitions in {@code request}, if their owner sent it. */
  public void recordFetch(
      ConsumerGroup group, OffsetFetchRequest.Group request, GroupClient client) {
    for (ConsumerMember member : findSenders(group, request, client)) {
      Set<PartitionKey> partitions =
          request.topics() == null
              ? member.assignment.getAssigned()
              : resolvePartitions(group, request.topics());
      clearMarks(group, member, partitions);
      if (request.memberId() != null) {
        member.assignment.recordFetch(partitions);
      }
    }
  }

  public long estimateBytes() {
    return overflowFilter.size() / Byte.SIZE;
  }

  /** A member that omits its id is known by its client id and host, and names its partitions. */
  private static List<ConsumerMember> findSenders(
      ConsumerGroup group, OffsetFetchRequest.Group request, GroupClient client) {
    if (request.memberId() != null) {
      return List.of(group.members.require(request.memberId(), null));
    }
    return request.topics() == null
        ? List.of()
        : group.members.getAll().stream()
            .filter(member ->
                member.description.clientId().equals(client.clientId())
                    && member.description.clientHost().equals(client.host()))
            .toList();
  }

  private static Set<PartitionKey> resolvePartitions(
      ConsumerGroup group, List<OffsetFetchRequest.Topic> topics) {
    var partitions = new HashSet<PartitionKey>();
    for (OffsetFetchRequest.Topic requested : topics) {
      Topic topic = group.context.getMetadata().getTopic(requested.name());
      if (topic != null) {
        for (int index : requested.partitionIndexes()) {
          partitions.add(new PartitionKey(topic.id(), index));
        }
      }
    }
    return partitions;
  }

  private static void clearMarks(
      ConsumerGroup group, ConsumerMember member, Set<PartitionKey> partitions) {
    if (member.assignment.clearRegained(partitions)) {
      // A read-only shard serves fetches too.
      group.context.runWhenWritable(() -> {
        if (member.equals(group.members.find(member.id, null))) {
          group.writer.saveAssignment(member);
        }
      });
    }
  }

  private static int computeBitIndex(int hash) {
    return Math.floorMod(HashCommon.mix(hash), OVERFLOW_BIT_COUNT);
  }

  private static int computeHash(ConsumerGroupHeartbeatRequest request) {
    return Objects.hash(request.groupId(), request.memberId());
  }
}
