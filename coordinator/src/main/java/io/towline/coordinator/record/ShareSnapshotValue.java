package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.message.share.StateBatch;
import java.util.List;

/**
 * The whole state of a share partition.
 *
 * @param stateEpoch the group epoch at which the partition was initialized or reset
 * @param startOffset -1 until a leader has applied {@code share.auto.offset.reset}
 * @param deliveryCompleteCount the acknowledged and archived offsets from {@code startOffset} on
 */
@Schema(flexibleSince = 0)
public record ShareSnapshotValue(
    int snapshotEpoch,
    int stateEpoch,
    int leaderEpoch,
    long startOffset,
    @Field(tag = 0, defaultValue = "-1") int deliveryCompleteCount,
    long createTimestamp,
    long writeTimestamp,
    List<StateBatch> stateBatches) {}
