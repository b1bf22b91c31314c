package io.towline.protocol.metadata;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the fields of a partition that are present, and increments its partition epoch. Any
 * {@code leader} other than {@link #NO_LEADER_CHANGE} also increments the leader epoch.
 */
@Schema(metadataType = 5, maxVersion = 2, flexibleSince = 0)
public record PartitionChangeRecord(
    @Field(defaultValue = "-1") int partitionId,
    Uuid topicId,
    @Field(tag = 0, defaultValue = "null") int @Nullable [] isr,
    @Field(tag = 1, defaultValue = "-2") int leader,
    @Field(tag = 2, defaultValue = "null") int @Nullable [] replicas,
    @Field(tag = 3, defaultValue = "null") int @Nullable [] removingReplicas,
    @Field(tag = 4, defaultValue = "null") int @Nullable [] addingReplicas,
    @Field(tag = 5, defaultValue = "-1") byte leaderRecoveryState,
    @Field(since = 2, tag = 6, defaultValue = "null") int @Nullable [] eligibleLeaderReplicas,
    @Field(since = 2, tag = 7, defaultValue = "null") int @Nullable [] lastKnownElr,
    @Field(since = 1, tag = 8, defaultValue = "null") @Nullable List<Uuid> directories)
    implements MetadataRecord {
  public static final int NO_LEADER_CHANGE = -2;
  public static final byte NO_RECOVERY_STATE_CHANGE = -1;
}
