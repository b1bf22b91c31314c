package io.towline.coordinator.shard;

import io.towline.protocol.ApiException;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.LeaveGroupRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A group of either protocol, as offsets and administration see it. Refusals are {@link
 * ApiException}s.
 */
public interface Group {
  /** Checks one partition of a commit. */
  interface PartitionCheck {
    PartitionCheck ANY = (_, _) -> {};

    void validatePartition(Uuid topicId, int partition);
  }

  boolean isEmpty();

  /** Returns the estimated heap use of all members. */
  long estimateBytes();

  /** Returns the estimated size of what a member sent to join, or 0 if there is no such member. */
  long estimateMemberBytes(String memberId, @Nullable String instanceId);

  ListGroupsResponse.Group createListEntry();

  /** Returns the topics that members subscribe to, or nothing if that is unknown. */
  Optional<Set<String>> findSubscribedTopics();

  /** Returns the wall clock time from which an offset committed at {@code commitMs} ages. */
  long getRetentionStartMs(long commitMs);

  /** Checks the sender of a commit, and returns what is left to check for each partition. */
  PartitionCheck validateCommit(
      OffsetCommitRequest request, short version, boolean isTransactional);

  void validateFetch(OffsetFetchRequest.Group request);

  /** Removes one member, at its own or an administrator's request. */
  void removeMember(LeaveGroupRequest.Member identity);

  /** Writes the tombstones of an empty group and stops its timers. */
  void delete();
}
