package io.towline.node;

import io.towline.metadata.MetadataView;
import java.util.Arrays;
import java.util.function.IntFunction;

/** How a broker responds, from best to worst, as the controller or a partition leader sees it. */
public enum Responsiveness {
  NORMAL,
  SLOW,
  UNRESPONSIVE;

  /** A suspicion can be wrong, so it never leaves acknowledged records with a single copy. */
  private static final int MIN_COPY_COUNT = 2;

  public boolean isBetterThan(Responsiveness other) {
    return compareTo(other) < 0;
  }

  /**
   * Returns whether {@code brokerId}, in this state, is kept out of {@code isr}, because the
   * members that respond better reach {@code minIsrSize} and do not need its rack. Removal and
   * readmission use this one rule, so two suspects in one partition do not replace each other in
   * turn.
   */
  public boolean isExcludedFrom(
      MetadataView image,
      int brokerId,
      int[] isr,
      int minIsrSize,
      IntFunction<Responsiveness> members) {
    if (this == NORMAL) {
      return false;
    }
    var betterIds = new int[isr.length];
    int betterCount = 0;
    for (int memberId : isr) {
      if (members.apply(memberId).isBetterThan(this)) {
        betterIds[betterCount++] = memberId;
      }
    }
    return betterCount >= Math.max(MIN_COPY_COUNT, minIsrSize)
        && !RackDiversity.addsSecondRack(image, brokerId, Arrays.copyOf(betterIds, betterCount));
  }
}
