package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import java.util.List;
import java.util.stream.Stream;

/**
 * The topics for which a broker has a {@link SuspicionExemption}. A heartbeat carries them in
 * {@code offlineLogDirs}, as ids that no broker registers.
 *
 * @param nameHashes the {@link String#hashCode} of each name. An empty list stands for all topics
 */
public record ExemptTopics(List<Integer> nameHashes) {
  public static final ExemptTopics ALL = new ExemptTopics(List.of());
  private static final long HIGH_ID_BITS = 97;

  public static ExemptTopics findIn(List<Uuid> offlineDirectoryIds) {
    return new ExemptTopics(
        offlineDirectoryIds.stream()
            .filter(id -> id.high() == HIGH_ID_BITS)
            .map(id -> (int) id.low())
            .toList());
  }

  public boolean mayContain(String topicName) {
    return nameHashes.isEmpty() || nameHashes.contains(topicName.hashCode());
  }

  public List<Uuid> appendTo(List<Uuid> offlineDirectoryIds) {
    return Stream.concat(
            offlineDirectoryIds.stream(),
            nameHashes.stream().map(hash -> new Uuid(HIGH_ID_BITS, Integer.toUnsignedLong(hash))))
        .toList();
  }
}
