package io.towline.coordinator.record;

import io.towline.protocol.Codec;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.WireReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Reads and writes the bytes that classic consumers exchange through their coordinator. */
public final class ConsumerProtocol {
  /** The protocol type of a group of consumers, as opposed to one of Connect workers, say. */
  public static final String TYPE = "consumer";

  /** A decoded element takes many times its encoded size, so one request could exhaust the heap. */
  static final int MAX_LIST_ELEMENTS = 500_000;

  private ConsumerProtocol() {}

  /**
   * Returns the subscribed topics, which every version begins with, unless the bytes are invalid.
   */
  public static Optional<List<String>> readTopics(byte[] subscription) {
    return readVersioned(ConsumerSubscriptionCodec.INSTANCE, subscription, 0)
        .map(ConsumerSubscription::topics);
  }

  public static Optional<ConsumerSubscription> readSubscription(byte[] bytes) {
    return readVersioned(
        ConsumerSubscriptionCodec.INSTANCE, bytes, ConsumerSubscriptionCodec.INSTANCE.maxVersion());
  }

  public static Optional<ConsumerAssignment> readAssignment(byte[] bytes) {
    return bytes.length == 0
        ? Optional.of(new ConsumerAssignment(List.of(), null))
        : readVersioned(ConsumerAssignmentCodec.INSTANCE, bytes, 0);
  }

  /** Writes version 0, which every client reads and which later versions do not extend. */
  public static byte[] writeAssignment(ConsumerAssignment assignment) {
    ByteBuffer bytes =
        RecordType.encode(ConsumerAssignmentCodec.INSTANCE, (short) 0, assignment, (short) 0);
    var array = new byte[bytes.remaining()];
    bytes.get(array);
    return array;
  }

  private static <T> Optional<T> readVersioned(Codec<T> codec, byte[] bytes, int maxVersion) {
    try {
      var reader = new WireReader(ByteBuffer.wrap(bytes)).limitElementCount(MAX_LIST_ELEMENTS);
      // Later versions only add fields at the end.
      return Optional.of(codec.read(reader, (short) Math.min(reader.readShort(), maxVersion)));
    } catch (MalformedInputException _) {
      return Optional.empty();
    }
  }
}
