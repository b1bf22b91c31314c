package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import java.util.List;
import java.util.stream.Stream;

/**
 * A broker's answer to a handover request: the ISR of each partition that it leads has every record
 * that {@code acks=1} has acknowledged, and keeps having them while that request is in the
 * metadata. A heartbeat carries it in {@code offlineLogDirs}, as an id that no broker registers.
 *
 * @param requestId the id of the approved request, or -1
 */
public record HandoverApproval(long requestId) {
  public static final HandoverApproval NONE = new HandoverApproval(-1);
  private static final long HIGH_ID_BITS = 96;

  public static HandoverApproval findIn(List<Uuid> offlineDirectoryIds) {
    for (Uuid id : offlineDirectoryIds) {
      if (id.high() == HIGH_ID_BITS) {
        return new HandoverApproval(id.low());
      }
    }
    return NONE;
  }

  public List<Uuid> appendTo(List<Uuid> offlineDirectoryIds) {
    return equals(NONE)
        ? offlineDirectoryIds
        : Stream.concat(offlineDirectoryIds.stream(), Stream.of(new Uuid(HIGH_ID_BITS, requestId)))
            .toList();
  }
}
