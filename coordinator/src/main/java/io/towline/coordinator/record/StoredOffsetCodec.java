package io.towline.coordinator.record;

import io.towline.protocol.Codec;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;

/**
 * Appends the topic id to a version of {@link OffsetValue} that lacks it. Stock and earlier
 * releases ignore the bytes after the last field.
 */
final class StoredOffsetCodec extends Codec<OffsetValue> {
  private static final Codec<OffsetValue> BODY = OffsetValueCodec.INSTANCE;
  private static final int TAGGED_VERSION = 4;
  private static final int TOPIC_ID_BYTES = 16;

  StoredOffsetCodec() {
    super(
        OffsetValue.class, BODY.minVersion(), BODY.minVersion(), BODY.maxVersion(), TAGGED_VERSION);
  }

  @Override
  protected OffsetValue readFields(WireReader reader, short version) {
    OffsetValue value = BODY.read(reader, version);
    return (version < TAGGED_VERSION && reader.remaining() == TOPIC_ID_BYTES)
        ? new OffsetValueBuilder(value).setTopicId(reader.readUuid()).build()
        : value;
  }

  @Override
  protected void writeFields(WireWriter writer, OffsetValue value, short version) {
    BODY.write(writer, value, version);
    if (version < TAGGED_VERSION) {
      writer.writeUuid(value.topicId());
    }
  }
}
