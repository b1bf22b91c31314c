package io.towline.protocol.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.protocol.WireReader;
import java.nio.ByteBuffer;

/** The headers of a record as the record stores them, after their count. */
public record EncodedHeaders(int count, ByteBuffer bytes) {
  public static final EncodedHeaders NONE = new EncodedHeaders(0, ByteBuffer.allocate(0));

  /** Returns a copy without the headers whose name starts with {@code namePrefix}. */
  public EncodedHeaders removeHeaders(String namePrefix) {
    var reader = new WireReader(bytes.duplicate());
    ByteBuffer kept = ByteBuffer.allocate(bytes.remaining());
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int startIndex = bytes.limit() - reader.remaining();
      String name = UTF_8.decode(reader.readSlice(reader.readVarint())).toString();
      reader.skipBytes(Math.max(0, reader.readVarint()));
      if (!name.startsWith(namePrefix)) {
        kept.put(bytes.slice(startIndex, bytes.limit() - reader.remaining() - startIndex));
        keptCount++;
      }
    }
    return new EncodedHeaders(keptCount, kept.flip());
  }
}
