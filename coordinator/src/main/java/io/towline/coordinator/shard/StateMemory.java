package io.towline.coordinator.shard;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.config.resource.MemoryPool;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the estimated heap use of one coordinator's state on a broker. Growth is added up between
 * measurements. No path that frees stored state reports its size, since a measurement follows every
 * change.
 *
 * <p>After failures, a broker leads every partition that it stores. So the state of the led
 * partitions is also bounded by their fraction of what one broker may inherit. See
 * journal/decisions/coordinators/inherited-state.md.
 */
public final class StateMemory {

  private static final Logger LOG = LoggerFactory.getLogger(StateMemory.class);

  private static final int MEASUREMENT_INTERVAL_MS = 1000;

  /** A measurement visits all state, so that of a large state follows a change later. */
  private static final int MEASURED_BYTES_PER_MS = 16 << 10;

  private static final int MAX_MEASUREMENT_DELAY_MS = 10_000;

  /** The state of all partitions that a broker stores, as a multiple of the limit. */
  private static final int MAX_INHERITED_MULTIPLE = 3;

  /** New state leaves the rest of the inheritable state to the growth of existing state. */
  private static final double NEW_STATE_FRACTION = 0.75;

  private final MemoryPool pool;
  private final String limitName;
  private final CoordinatorEnvironment environment;
  private final LongSupplier stateBytes;
  private final DoubleSupplier ledFraction;

  /** This coordinator's bound, from {@link #ledFraction} at the latest measurement. */
  private long maxLedBytes;

  private long nextMeasurementMs = Long.MIN_VALUE;
  private boolean isMeasurementScheduled;
  private boolean hasLoggedRefusal;

  /** This coordinator's part of the pool. */
  private long reservedBytes;

  /**
   * @param stateBytes measures the state of all loaded partitions
   * @param ledFraction returns the fraction of the stored partitions that this broker leads
   */
  StateMemory(
      Config config,
      Setting<Long> limit,
      MemoryPool pool,
      CoordinatorEnvironment environment,
      LongSupplier stateBytes,
      DoubleSupplier ledFraction) {
    config.find(limit).ifPresent(pool::setLimitBytes);
    limitName = limit.name();
    this.pool = pool;
    this.environment = environment;
    this.stateBytes = stateBytes;
    this.ledFraction = ledFraction;
  }

  /**
   * Accounts for state that changes size from {@code currentBytes} to {@code requestedBytes}, or
   * throws. A change that adds nothing always succeeds.
   *
   * @param currentBytes 0 for new state
   */
  public void reserve(long currentBytes, long requestedBytes) {
    addBytes(requestedBytes - currentBytes, currentBytes > 0);
  }

  /** Accounts for {@code addedBytes} that an existing member or producer needs, or throws. */
  public void reserveGrowth(long addedBytes) {
    addBytes(addedBytes, true);
  }

  /**
   * Like {@link #reserveGrowth}, for state that ends by itself. Each of {@code holderCount} holders
   * gets an equal part of the limit beyond all bounds, since loaded state can exceed those alone.
   *
   * @param heldBytes measures such state of the caller
   */
  public void reserveTemporary(long addedBytes, LongSupplier heldBytes, int holderCount) {
    measureStateIfDue();
    if (exceedsLimit(addedBytes, /* isExistingState= */ true)
        && heldBytes.getAsLong() <= pool.getLimitBytes() / holderCount) {
      pool.forceReserve(addedBytes);
      reservedBytes += addedBytes;
    } else {
      reserveGrowth(addedBytes);
    }
  }

  /** Returns an unloaded partition or a short-lived reservation, before the next measurement. */
  public void release(long sizeBytes) {
    long releasedBytes = Math.min(sizeBytes, reservedBytes);
    pool.release(releasedBytes);
    reservedBytes -= releasedBytes;
  }

  /**
   * Returns whether a further partition may load. Admitted state stays below this bound unless it
   * is skewed, but stock, 0.4.0 or a broker with a larger heap may have stored more.
   */
  boolean canLoadPartition() {
    if (isLoadBoundReached()) {
      measureStateIfDue();
    }
    return !isLoadBoundReached();
  }

  private boolean isLoadBoundReached() {
    long usedBytes = pool.getUsedBytes();
    // Temporary state can take the limit once more.
    return usedBytes > environment.getHeapBytes() / 2
        && usedBytes / (MAX_INHERITED_MULTIPLE + 1) > pool.getLimitBytes();
  }

  /** Counts a loaded partition at once, since the next one can load before a measurement. */
  void recordLoad(long sizeBytes) {
    pool.forceReserve(sizeBytes);
    reservedBytes += sizeBytes;
    updateLedBound();
  }

  private void updateLedBound() {
    maxLedBytes =
        (long) (ledFraction.getAsDouble() * MAX_INHERITED_MULTIPLE * pool.getLimitBytes());
  }

  /**
   * Follows whatever may have changed the state, including a load and an unload. Other owners share
   * the pool, so freed memory must return to it even if this state never grows again.
   */
  void scheduleMeasurement() {
    if (!isMeasurementScheduled) {
      isMeasurementScheduled = true;
      environment.schedule(
          () -> {
            isMeasurementScheduled = false;
            measureState();
          },
          Math.clamp(
              reservedBytes / MEASURED_BYTES_PER_MS,
              MEASUREMENT_INTERVAL_MS,
              MAX_MEASUREMENT_DELAY_MS));
    }
  }

  private void measureStateIfDue() {
    if (environment.getNowMs() >= nextMeasurementMs) {
      measureState();
    }
  }

  private void measureState() {
    long measuredBytes = stateBytes.getAsLong();
    pool.release(reservedBytes - measuredBytes);
    reservedBytes = measuredBytes;
    updateLedBound();
    nextMeasurementMs = environment.getNowMs() + MEASUREMENT_INTERVAL_MS;
    hasLoggedRefusal = false;
  }

  /**
   * Existing state may grow up to twice the limit, so that groups can still rebalance and
   * transactions can still commit after new state has reached it.
   */
  private void addBytes(long addedBytes, boolean isExistingState) {
    if (addedBytes <= 0) {
      return;
    }
    measureStateIfDue();
    if (exceedsLimit(addedBytes, isExistingState)) {
      String message =
          "Cannot add %d bytes to %d bytes of coordinator state: %s=%d, maxLedBytes=%d"
              .formatted(
                  addedBytes, pool.getUsedBytes(), limitName, pool.getLimitBytes(), maxLedBytes);
      // Most responses have no field for the message.
      if (!hasLoggedRefusal) {
        LOG.warn("{}", message);
        hasLoggedRefusal = true;
      }
      throw new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE, message);
    }
    pool.forceReserve(addedBytes);
    reservedBytes += addedBytes;
  }

  private boolean exceedsLimit(long addedBytes, boolean isExistingState) {
    long limitBytes = pool.getLimitBytes();
    return pool.getUsedBytes() + addedBytes - (isExistingState ? limitBytes : 0) > limitBytes
        || reservedBytes + addedBytes > maxLedBytes * (isExistingState ? 1 : NEW_STATE_FRACTION);
  }
}
