package io.towline.coordinator.sharestate;

import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.record.ShareSnapshotValue;
import io.towline.coordinator.record.ShareSnapshotValueBuilder;
import io.towline.coordinator.record.ShareUpdateValue;
import io.towline.protocol.extension.ShareLogEpochs;
import java.nio.ByteBuffer;

/**
 * Loads a partition of the state topic, and applies each update to the snapshot before it. The
 * resulting batches start with the {@link ShareLogEpochs} of the last record.
 */
final class ShareStateRecords extends LatestRecords {
  @Override
  protected void putRecord(ByteBuffer key, ByteBuffer value) {
    if (getTypeCode(key) != RecordType.SHARE_UPDATE.code()) {
      super.putRecord(key, value);
      return;
    }
    ShareKey shareKey = RecordType.SHARE_UPDATE.decodeKey(key);
    ShareSnapshotValue state = find(RecordType.SHARE_SNAPSHOT, shareKey);
    // Pruning removes a snapshot only if a later one or a tombstone follows this update.
    if (state != null) {
      ShareUpdateValue update = RecordType.SHARE_UPDATE.decodeValue(value);
      ShareSnapshotValue merged = StateBatches.applyUpdate(state, update);
      super.putRecord(
          RecordType.SHARE_SNAPSHOT.encodeKey(shareKey),
          RecordType.SHARE_SNAPSHOT.encodeValue(
              new ShareSnapshotValueBuilder(merged)
                  .setStateBatches(
                      ShareLogEpochs.decodeBatches(update.stateBatches())
                          .prependTo(merged.stateBatches()))
                  .build()));
    }
  }

  @Override
  protected String decodeName(ByteBuffer key) {
    return RecordType.SHARE_SNAPSHOT.decodeKey(key).toCoordinatorKey();
  }
}
