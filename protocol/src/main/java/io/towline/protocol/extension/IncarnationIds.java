package io.towline.protocol.extension;

import static io.towline.protocol.extension.IncarnationChecksum.computeChecksum;

import io.towline.protocol.Uuid;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Incarnation ids that tell Towline processes from stock ones. Stock chooses all 128 bits at
 * random; here the last 64 are a function of the first 64. Releases without {@link EpochFence}
 * derived only the last 40.
 *
 * <p>The first 24 bits are the {@link BuildId}. The 40 random bits after them suffice, because an
 * id is compared only with another of the same node.
 */
public final class IncarnationIds {
  private static final int RANDOM_BIT_COUNT = Long.SIZE - BuildId.BIT_COUNT;

  private IncarnationIds() {}

  public static Uuid generate(RandomGenerator random) {
    long high = generateHighBits(random);
    return new Uuid(high, computeLowBits(high));
  }

  /** Returns whether a controller with {@code incarnationId} enforces {@link EpochFence}. */
  public static boolean enforcesEpochFence(Uuid incarnationId) {
    return incarnationId.low() == computeLowBits(incarnationId.high());
  }

  /** Returns an id for a broker that honors a {@link LeaseGrant}. */
  public static Uuid generateWithLeases(RandomGenerator random) {
    long high = generateHighBits(random);
    return new Uuid(high, computeLeaseMarker(high) | computeChecksum(high));
  }

  /** Returns whether {@code incarnationId} is from {@link #generateWithLeases}. */
  public static boolean supportsLeases(Uuid incarnationId) {
    long high = incarnationId.high();
    return incarnationId.low() == (computeLeaseMarker(high) | computeChecksum(high));
  }

  public static boolean isFromTowline(Uuid incarnationId) {
    return IncarnationChecksum.isValid(incarnationId);
  }

  /** Returns nothing for stock and for release 0.1.0, whose ids carry no build. */
  public static Optional<BuildId> findBuild(Uuid incarnationId) {
    return enforcesEpochFence(incarnationId) || supportsLeases(incarnationId)
        ? Optional.of(new BuildId((int) (incarnationId.high() >>> RANDOM_BIT_COUNT)))
        : Optional.empty();
  }

  private static long generateHighBits(RandomGenerator random) {
    return ((long) BuildId.CURRENT.value() << RANDOM_BIT_COUNT)
        | (random.nextLong() >>> BuildId.BIT_COUNT);
  }

  private static long computeLowBits(long high) {
    return (~high & ~IncarnationChecksum.MASK) | computeChecksum(high);
  }

  private static long computeLeaseMarker(long high) {
    return ((high + 2) * IncarnationChecksum.MULTIPLIER) & ~IncarnationChecksum.MASK;
  }
}
