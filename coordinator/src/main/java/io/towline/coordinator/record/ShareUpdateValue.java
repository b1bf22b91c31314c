package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.message.share.StateBatch;
import java.util.List;

/** A change of a share partition since its snapshot. An epoch or offset of -1 is unchanged. */
@Schema(flexibleSince = 0)
public record ShareUpdateValue(
    int snapshotEpoch,
    int leaderEpoch,
    long startOffset,
    @Field(tag = 0, defaultValue = "-1") int deliveryCompleteCount,
    List<StateBatch> stateBatches) {}
