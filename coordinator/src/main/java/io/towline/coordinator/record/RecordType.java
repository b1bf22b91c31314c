package io.towline.coordinator.record;

import io.towline.protocol.Codec;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.streams.TaskAssignment;
import io.towline.protocol.message.streams.TaskAssignmentCodec;
import io.towline.protocol.message.streams.Topology;
import io.towline.protocol.message.streams.TopologyCodec;
import java.nio.ByteBuffer;

/**
 * One kind of record. Its key is the int16 {@code code} and a body; its value is an int16 version
 * and a body, or null for a tombstone.
 *
 * @param version the value version that is written
 * @param <K> the key
 * @param <V> the value
 */
public record RecordType<K, V>(int code, Codec<K> keyCodec, Codec<V> valueCodec, int version) {
  public static final RecordType<OffsetKey, OffsetValue> OFFSET =
      new RecordType<>(1, OffsetKeyCodec.INSTANCE, new StoredOffsetCodec(), 4);

  /** The same record in the only version that has an expiry time. */
  public static final RecordType<OffsetKey, OffsetValue> EXPIRING_OFFSET =
      new RecordType<>(1, OffsetKeyCodec.INSTANCE, new StoredOffsetCodec(), 1);

  public static final RecordType<GroupKey, ClassicGroupValue> CLASSIC_GROUP =
      new RecordType<>(2, GroupKeyCodec.INSTANCE, ClassicGroupValueCodec.INSTANCE, 3);
  public static final RecordType<GroupKey, GroupEpochValue> GROUP_EPOCH =
      new RecordType<>(3, GroupKeyCodec.INSTANCE, GroupEpochValueCodec.INSTANCE, 0);

  /** Stock up to 4.0 stores a group's topics in this record. Towline writes only its tombstone. */
  public static final RecordType<GroupKey, ?> PARTITION_METADATA =
      new RecordType<>(4, GroupKeyCodec.INSTANCE, GroupKeyCodec.INSTANCE, 0);

  public static final RecordType<MemberKey, MemberValue> MEMBER =
      new RecordType<>(5, MemberKeyCodec.INSTANCE, MemberValueCodec.INSTANCE, 0);
  public static final RecordType<GroupKey, TargetEpochValue> TARGET_EPOCH =
      new RecordType<>(6, GroupKeyCodec.INSTANCE, TargetEpochValueCodec.INSTANCE, 0);
  public static final RecordType<MemberKey, TargetAssignmentValue> TARGET_ASSIGNMENT =
      new RecordType<>(7, MemberKeyCodec.INSTANCE, TargetAssignmentValueCodec.INSTANCE, 0);
  public static final RecordType<MemberKey, CurrentAssignmentValue> CURRENT_ASSIGNMENT =
      new RecordType<>(8, MemberKeyCodec.INSTANCE, CurrentAssignmentValueCodec.INSTANCE, 0);
  public static final RecordType<MemberKey, ShareMemberValue> SHARE_MEMBER =
      new RecordType<>(10, MemberKeyCodec.INSTANCE, ShareMemberValueCodec.INSTANCE, 0);
  public static final RecordType<GroupKey, ShareEpochValue> SHARE_EPOCH =
      new RecordType<>(11, GroupKeyCodec.INSTANCE, ShareEpochValueCodec.INSTANCE, 0);
  public static final RecordType<GroupKey, TargetEpochValue> SHARE_TARGET_EPOCH =
      new RecordType<>(12, GroupKeyCodec.INSTANCE, TargetEpochValueCodec.INSTANCE, 0);
  public static final RecordType<MemberKey, TargetAssignmentValue> SHARE_TARGET =
      new RecordType<>(13, MemberKeyCodec.INSTANCE, TargetAssignmentValueCodec.INSTANCE, 0);
  public static final RecordType<MemberKey, ShareAssignmentValue> SHARE_ASSIGNMENT =
      new RecordType<>(14, MemberKeyCodec.INSTANCE, ShareAssignmentValueCodec.INSTANCE, 0);
  public static final RecordType<GroupKey, ShareTopicsValue> SHARE_TOPICS =
      new RecordType<>(15, GroupKeyCodec.INSTANCE, ShareTopicsValueCodec.INSTANCE, 0);
  public static final RecordType<MemberKey, RegexValue> REGEX =
      new RecordType<>(16, MemberKeyCodec.INSTANCE, RegexValueCodec.INSTANCE, 0);
  public static final RecordType<GroupKey, StreamsEpochValue> STREAMS_EPOCH =
      new RecordType<>(17, GroupKeyCodec.INSTANCE, StreamsEpochValueCodec.INSTANCE, 0);
  public static final RecordType<MemberKey, StreamsMemberValue> STREAMS_MEMBER =
      new RecordType<>(19, MemberKeyCodec.INSTANCE, StreamsMemberValueCodec.INSTANCE, 0);
  public static final RecordType<GroupKey, TargetEpochValue> STREAMS_TARGET_EPOCH =
      new RecordType<>(20, GroupKeyCodec.INSTANCE, TargetEpochValueCodec.INSTANCE, 0);
  public static final RecordType<MemberKey, TaskAssignment> STREAMS_TARGET =
      new RecordType<>(21, MemberKeyCodec.INSTANCE, TaskAssignmentCodec.INSTANCE, 0);
  public static final RecordType<MemberKey, StreamsAssignmentValue> STREAMS_ASSIGNMENT =
      new RecordType<>(22, MemberKeyCodec.INSTANCE, StreamsAssignmentValueCodec.INSTANCE, 0);
  public static final RecordType<GroupKey, Topology> STREAMS_TOPOLOGY =
      new RecordType<>(23, GroupKeyCodec.INSTANCE, TopologyCodec.INSTANCE, 0);

  /**
   * The only record of {@code __transaction_state}, as {@code transaction.version} 1 and 2 write
   * it.
   */
  public static final RecordType<TransactionKey, TransactionValue> TRANSACTION =
      new RecordType<>(0, TransactionKeyCodec.INSTANCE, TransactionValueCodec.INSTANCE, 1);

  /** The same record without tagged fields, as {@code transaction.version} 0 writes it. */
  public static final RecordType<TransactionKey, TransactionValue> UNTAGGED_TRANSACTION =
      new RecordType<>(0, TransactionKeyCodec.INSTANCE, TransactionValueCodec.INSTANCE, 0);

  /** A record of {@code __share_group_state}. Its tombstone deletes the share partition. */
  public static final RecordType<ShareKey, ShareSnapshotValue> SHARE_SNAPSHOT =
      new RecordType<>(0, ShareKeyCodec.INSTANCE, ShareSnapshotValueCodec.INSTANCE, 0);

  /** The other record of {@code __share_group_state}. Stock cannot load its tombstone. */
  public static final RecordType<ShareKey, ShareUpdateValue> SHARE_UPDATE =
      new RecordType<>(1, ShareKeyCodec.INSTANCE, ShareUpdateValueCodec.INSTANCE, 0);

  public ByteBuffer encodeKey(K key) {
    return encode(keyCodec, (short) code, key, (short) 0);
  }

  public ByteBuffer encodeValue(V value) {
    return encode(valueCodec, (short) version, value, (short) version);
  }

  public K decodeKey(ByteBuffer bytes) {
    var reader = new WireReader(bytes);
    reader.skipBytes(Short.BYTES);
    return keyCodec.read(reader, (short) 0);
  }

  public V decodeValue(ByteBuffer bytes) {
    var reader = new WireReader(bytes);
    return valueCodec.read(reader, reader.readShort());
  }

  static <T> ByteBuffer encode(Codec<T> codec, short prefix, T body, short version) {
    var writer = new WireWriter(64);
    writer.writeShort(prefix);
    codec.write(writer, body, version);
    return writer.toBuffer();
  }
}
