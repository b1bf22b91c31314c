package io.towline.storage.wal;

import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;

/**
 * Names one incarnation of a partition in a store.
 *
 * @param logId unique in the store, so a re-created partition shares no entries with the old one
 */
public record LogIdentity(long logId, Uuid topicId, String topic, int partition) {
  /** Returns the identity of the log whose directory has {@code name}, which is TOPIC-PARTITION. */
  public static LogIdentity parseDirectoryName(long logId, Uuid topicId, String name) {
    int separatorIndex = name.lastIndexOf('-');
    return new LogIdentity(
        logId,
        topicId,
        name.substring(0, separatorIndex),
        Integer.parseInt(name.substring(separatorIndex + 1)));
  }

  public String getDirectoryName() {
    return topic + "-" + partition;
  }

  public void write(WireWriter writer) {
    writer.writeLong(logId);
    writer.writeUuid(topicId);
    writer.writeString(topic, false);
    writer.writeInt(partition);
  }

  public static LogIdentity read(WireReader reader) {
    return new LogIdentity(
        reader.readLong(), reader.readUuid(), reader.readString(false), reader.readInt());
  }
}
