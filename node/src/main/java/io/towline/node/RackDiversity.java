package io.towline.node;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides whether a set of replicas needs another one to survive the loss of a rack. */
public final class RackDiversity {
  private RackDiversity() {}

  /**
   * Returns whether {@code memberIds} may all be in one rack, and {@code brokerId} in another. A
   * member without {@code broker.rack} does not count as a second rack.
   */
  public static boolean addsSecondRack(MetadataView image, int brokerId, int[] memberIds) {
    String rack = findRack(image, brokerId);
    String firstRack = null;
    for (int memberId : memberIds) {
      String memberRack = findRack(image, memberId);
      if (Objects.equals(memberRack, rack)) {
        return false;
      }
      if (firstRack == null) {
        firstRack = memberRack;
      } else if (memberRack != null && !memberRack.equals(firstRack)) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if {@code brokerId} is not registered or has no rack. */
  public static @Nullable String findRack(MetadataView image, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return broker == null ? null : broker.rack();
  }
}
