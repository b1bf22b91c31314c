package io.towline.coordinator.record;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.protocol.record.TransactionMarker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The latest value of each key in a partition. Records are decoded only at the end, so loading does
 * not decode the many that were overwritten. Types that Towline does not know are ignored. A
 * transaction's records count from its commit marker. Of the groups that have had one id, only the
 * latest has values; see {@link GroupKeyIndex}.
 */
public class LatestRecords {
  /** Receives a live record, and the leader epoch of the batch that wrote it. */
  public interface EpochVisitor<K, V> {
    void visitRecord(K key, V value, int logEpoch);
  }

  private record Value(ByteBuffer bytes, int logEpoch) {}

  private final Map<Integer, Map<ByteBuffer, Value>> valuesByType = new HashMap<>();

  private final PendingWrites<ByteBuffer, Value> pending = new PendingWrites<>();

  private final Map<ByteBuffer, Value> outdatedValues = new HashMap<>();
  private final GroupKeyIndex groupKeys = new GroupKeyIndex(this::outdateValue, this::restoreValue);
  private final Set<String> uncertainNames = new HashSet<>();
  private long recordCount;
  private int batchEpoch;

  /**
   * Takes the next batch above the high watermark. The previous leader may or may not have
   * acknowledged it, so the state of the groups or transactional ids that it changes is unknown.
   */
  public void addUncertainBatch(RecordBatch batch) {
    if (batch.isControl()) {
      pending.forEach((producerId, key, _) -> {
        if (producerId == batch.producerId()) {
          addUncertainKey(key);
        }
      });
      return;
    }
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      ByteBuffer key = record.key();
      if (key != null && key.remaining() >= Short.BYTES && !repeatsOffset(key, record.value())) {
        addUncertainKey(key);
      }
    }
  }

  /** Returns the group ids or transactional ids that {@link #addUncertainBatch} has found. */
  public Set<String> getUncertainNames() {
    return uncertainNames;
  }

  private void addUncertainKey(ByteBuffer key) {
    uncertainNames.add(decodeName(key.duplicate()));
  }

  /** Returns the name by which requests for the state of {@code key} are routed. */
  protected String decodeName(ByteBuffer key) {
    // Every key starts with that name.
    return RecordType.CLASSIC_GROUP.decodeKey(key).groupId();
  }

  /** Applies a record that is neither transactional nor a tombstone. */
  protected void putRecord(ByteBuffer key, ByteBuffer value) {
    pending.removeKey(key);
    getOrCreateValues(key).put(copyBuffer(key), copyValue(value));
  }

  protected final <K, V> @Nullable V find(RecordType<K, V> type, K key) {
    ByteBuffer keyBytes = type.encodeKey(key);
    Value value = getOrCreateValues(keyBytes).get(keyBytes);
    return value == null ? null : type.decodeValue(value.bytes.duplicate());
  }

  /** Returns the number of records that were applied, including overwritten ones. */
  public long getRecordCount() {
    return recordCount;
  }

  private boolean repeatsOffset(ByteBuffer key, @Nullable ByteBuffer value) {
    Value storedValue = getOrCreateValues(key).get(key);
    if (getTypeCode(key) != RecordType.OFFSET.code() || value == null || storedValue == null) {
      return false;
    }
    OffsetValue stored = RecordType.OFFSET.decodeValue(storedValue.bytes.duplicate());
    return new OffsetValueBuilder(RecordType.OFFSET.decodeValue(value))
        .setCommitTimestamp(stored.commitTimestamp())
        .build()
        .equals(stored);
  }

  /** Applies the next batch of the partition. */
  public void addBatch(RecordBatch batch) {
    batchEpoch = batch.leaderEpoch();
    if (batch.isControl()) {
      TransactionMarker marker = TransactionMarker.parse(batch);
      if (marker != null) {
        pending.endTransaction(
            batch.producerId(),
            marker.isCommit(),
            (key, value) -> getOrCreateValues(key).put(key, value));
      }
      return;
    }
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      ByteBuffer key = record.key();
      ByteBuffer value = record.value();
      if (key == null || key.remaining() < Short.BYTES) {
        continue;
      }
      recordCount++;
      if (!batch.isTransactional()) {
        groupKeys.addRecord(key, value == null);
      }
      // Keys and values are copied, because a slice would keep its whole read buffer in memory.
      if (value == null) {
        pending.removeKey(key);
        getOrCreateValues(key).remove(key);
        outdatedValues.remove(key);
      } else if (batch.isTransactional()) {
        pending.addWrite(batch.producerId(), copyBuffer(key), copyValue(value));
      } else {
        putRecord(key, value);
      }
    }
  }

  /** Passes each live record of {@code type}. */
  public <K, V> void forEach(RecordType<K, V> type, BiConsumer<K, V> action) {
    forEachWithEpoch(type, (key, value, _) -> action.accept(key, value));
  }

  public <K, V> void forEachWithEpoch(RecordType<K, V> type, EpochVisitor<K, V> visitor) {
    valuesByType
        .getOrDefault(type.code(), Map.of())
        .forEach((key, value) ->
            visitor.visitRecord(
                type.decodeKey(key), type.decodeValue(value.bytes), value.logEpoch));
  }

  /** Passes each record of {@code type} whose transaction is open. */
  public <K, V> void forEachPending(RecordType<K, V> type, PendingWrites.Visitor<K, V> visitor) {
    pending.forEach((producerId, key, value) -> {
      if (getTypeCode(key) == type.code()) {
        visitor.visitWrite(producerId, type.decodeKey(key), type.decodeValue(value.bytes));
      }
    });
  }

  /** Outdates the records of the share group {@code groupId}, if there is one. */
  public void outdateShareGroup(String groupId) {
    groupKeys.outdateShareGroup(groupId);
  }

  public List<ReusedGroupId> listReusedGroupIds() {
    var reusedIds = new ArrayList<ReusedGroupId>();
    for (var group : groupKeys.listGroupsWithOutdatedKeys()) {
      var currentRecords = new LinkedHashMap<ByteBuffer, ByteBuffer>();
      for (ByteBuffer key : group.getValue().currentKeys) {
        currentRecords.put(key, Objects.requireNonNull(getOrCreateValues(key).get(key)).bytes);
      }
      reusedIds.add(
          new ReusedGroupId(group.getKey(), group.getValue().outdatedKeys, currentRecords));
    }
    return reusedIds;
  }

  private void outdateValue(ByteBuffer key) {
    outdatedValues.put(key, Objects.requireNonNull(getOrCreateValues(key).remove(key)));
  }

  private void restoreValue(ByteBuffer key) {
    getOrCreateValues(key).put(key, Objects.requireNonNull(outdatedValues.remove(key)));
  }

  private Map<ByteBuffer, Value> getOrCreateValues(ByteBuffer key) {
    return valuesByType.computeIfAbsent(getTypeCode(key), _ -> new LinkedHashMap<>());
  }

  protected static int getTypeCode(ByteBuffer key) {
    return key.getShort(key.position());
  }

  private Value copyValue(ByteBuffer bytes) {
    return new Value(copyBuffer(bytes), batchEpoch);
  }

  static ByteBuffer copyBuffer(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
  }
}
