package io.towline.coordinator.consumer;

import io.towline.coordinator.shard.Group;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a KIP-848 member that rejoins after its removal. Its join looks like a first one, but
 * its application may still have records that another member has processed meanwhile.
 */
public final class ExpiredMembers {
  /** A client rejoins directly after its refused heartbeat. */
  private static final int MAX_COUNT = 1_024;

  /** Of group id and member id. A collision costs one aborted transaction. */
  private final IntLinkedOpenHashSet hashes = new IntLinkedOpenHashSet();

  /** The producers whose open transaction was refused. One repeats its request after a timeout. */
  private final LongOpenHashSet refusedProducerIds = new LongOpenHashSet();

  /** Remembers the sender of {@code request} if it has an epoch but is not in {@code group}. */
  public void recordIfExpired(@Nullable Group group, ConsumerGroupHeartbeatRequest request) {
    if (request.memberEpoch() > ConsumerGroupHeartbeatRequest.JOIN_EPOCH
        && findMember(group, request.memberId()) == null) {
      hashes.addAndMoveToLast(computeHash(request));
      if (hashes.size() > MAX_COUNT) {
        hashes.removeFirstInt();
      }
    }
  }

  /** Marks the sender of {@code request} if it was remembered and is now in {@code group}. */
  public void markIfRejoined(Group group, ConsumerGroupHeartbeatRequest request) {
    ConsumerMember member = findMember(group, request.memberId());
    if (member != null && hashes.remove(computeHash(request))) {
      member.mayHaveStaleRecords = true;
    }
  }

  /** Refuses every offset commit in the first transaction of a marked member. */
  public void validateTransaction(@Nullable Group group, String memberId, long producerId) {
    ConsumerMember member = findMember(group, memberId);
    if (member != null && (member.mayHaveStaleRecords || refusedProducerIds.contains(producerId))) {
      // Only one transaction, because an application need not fetch offsets under its member id.
      member.mayHaveStaleRecords = false;
      refusedProducerIds.add(producerId);
      throw ConsumerGroup.createStaleEpochError(member);
    }
  }

  /** Admits the next transaction of {@code producerId}. */
  public void endTransaction(long producerId) {
    refusedProducerIds.remove(producerId);
  }

  /** Clears all marks of {@code group}, because librdkafka fetches offsets without a member id. */
  public static void clearMarks(ConsumerGroup group) {
    group.members.getAll().forEach(member -> member.mayHaveStaleRecords = false);
  }

  private static @Nullable ConsumerMember findMember(@Nullable Group group, String memberId) {
    return group instanceof ConsumerGroup consumer ? consumer.members.find(memberId, null) : null;
  }

  private static int computeHash(ConsumerGroupHeartbeatRequest request) {
    return Objects.hash(request.groupId(), request.memberId());
  }
}
