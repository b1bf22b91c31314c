package io.towline.coordinator.shard;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.config.resource.MemoryPool;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the estimated heap use of one coordinator's state on a broker. The state is measured at
 * most once a second, and growth is added up in between, so no path that frees state reports it.
 */
public final class StateMemory {

  private static final Logger LOG = LoggerFactory.getLogger(StateMemory.class);

  private static final int MEASUREMENT_INTERVAL_MS = 1000;

  private final MemoryPool pool;
  private final String limitName;
  private final LongSupplier clockMs;
  private final LongSupplier stateBytes;

  private long nextMeasurementMs = Long.MIN_VALUE;
  private boolean hasLoggedRefusal;

  /** This coordinator's part of the pool. */
  private long reservedBytes;

  /** {@code stateBytes} measures the state of all loaded partitions. */
  StateMemory(
      Config config,
      Setting<Long> limit,
      MemoryPool pool,
      LongSupplier clockMs,
      LongSupplier stateBytes) {
    config.find(limit).ifPresent(pool::setLimitBytes);
    limitName = limit.name();
    this.pool = pool;
    this.clockMs = clockMs;
    this.stateBytes = stateBytes;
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
   * Existing state may grow up to twice the limit, so that groups can still rebalance and
   * transactions can still commit after new state has reached it.
   */
  private void addBytes(long addedBytes, boolean isExistingState) {
    if (addedBytes <= 0) {
      return;
    }
    if (clockMs.getAsLong() >= nextMeasurementMs) {
      long measuredBytes = stateBytes.getAsLong();
      pool.release(reservedBytes - measuredBytes);
      reservedBytes = measuredBytes;
      nextMeasurementMs = clockMs.getAsLong() + MEASUREMENT_INTERVAL_MS;
      hasLoggedRefusal = false;
    }
    long usedBytes = pool.getUsedBytes();
    long limitBytes = pool.getLimitBytes();
    if (usedBytes + addedBytes - (isExistingState ? limitBytes : 0) > limitBytes) {
      String message =
          "Cannot add %d bytes to %d bytes of coordinator state: %s=%d"
              .formatted(addedBytes, usedBytes, limitName, limitBytes);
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
}
