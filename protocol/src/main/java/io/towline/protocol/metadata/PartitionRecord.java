package io.towline.protocol.metadata;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds a partition, or replaces it whole. */
@Schema(metadataType = 3, maxVersion = 2, flexibleSince = 0)
public record PartitionRecord(
    @Field(defaultValue = "-1") int partitionId,
    Uuid topicId,
    int[] replicas,
    int[] isr,
    int[] removingReplicas,
    int[] addingReplicas,
    @Field(defaultValue = "-1") int leader,
    @Field(tag = 0) byte leaderRecoveryState,
    @Field(defaultValue = "-1") int leaderEpoch,
    @Field(defaultValue = "-1") int partitionEpoch,
    @Field(since = 1) List<Uuid> directories,
    @Field(since = 2, tag = 1, defaultValue = "null") int @Nullable [] eligibleLeaderReplicas,
    @Field(since = 2, tag = 2, defaultValue = "null") int @Nullable [] lastKnownElr)
    implements MetadataRecord {}
