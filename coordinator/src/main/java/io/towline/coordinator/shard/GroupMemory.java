package io.towline.coordinator.shard;

import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.GroupSettings;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.JoinGroupRequest;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the estimated heap use of all groups and offsets on a broker. The state is measured at
 * most once a second, and growth is added up in between, so no path that frees state reports it.
 */
public final class GroupMemory {
  /** The fixed cost of a group or a member: its objects, map entries and timers. */
  public static final int ENTITY_BYTES = 1024;

  /** The fixed cost of an offset or an assigned partition. */
  public static final int PARTITION_BYTES = 192;

  private static final Logger LOG = LoggerFactory.getLogger(GroupMemory.class);
  private static final int VALUE_OVERHEAD_BYTES = 48;
  private static final int MEASUREMENT_INTERVAL_MS = 1000;

  private final MemoryPool pool;
  private final LongSupplier clockMs;
  private final LongSupplier stateBytes;

  private long nextMeasurementMs = Long.MIN_VALUE;
  private boolean hasLoggedRefusal;

  /** {@code stateBytes} measures the state of all loaded partitions. */
  public GroupMemory(
      Config config, MemoryPool pool, LongSupplier clockMs, LongSupplier stateBytes) {
    config.find(GroupSettings.MEMORY_BYTES).ifPresent(pool::setLimitBytes);
    this.pool = pool;
    this.clockMs = clockMs;
    this.stateBytes = stateBytes;
  }

  /** Returns the estimated size of {@code strings}, at two bytes a character. */
  public static long estimateBytes(@Nullable String... strings) {
    long sizeBytes = 0;
    for (String string : strings) {
      sizeBytes += string == null ? 0 : VALUE_OVERHEAD_BYTES + 2L * string.length();
    }
    return sizeBytes;
  }

  /** Returns the estimated size of a member without its subscription and assignment. */
  public static long estimateMemberBytes(String clientId, @Nullable String instanceId) {
    // A generated member id repeats one of the two.
    return ENTITY_BYTES + 2 * estimateBytes(clientId, instanceId);
  }

  /** Returns the estimated size of a classic member's {@code protocols}. */
  public static long estimateBytes(List<JoinGroupRequest.Protocol> protocols) {
    return protocols.stream()
        .mapToLong(protocol ->
            estimateBytes(protocol.name()) + VALUE_OVERHEAD_BYTES + protocol.metadata().length)
        .sum();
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

  /** Accounts for {@code addedBytes} that an existing member needs, or throws. */
  public void reserveGrowth(long addedBytes) {
    addBytes(addedBytes, true);
  }

  /**
   * Existing state may grow up to twice the limit, so that groups can still rebalance and commit
   * after new state has reached it.
   */
  private void addBytes(long addedBytes, boolean isExistingState) {
    if (addedBytes <= 0) {
      return;
    }
    if (clockMs.getAsLong() >= nextMeasurementMs) {
      pool.release(pool.getUsedBytes() - stateBytes.getAsLong());
      nextMeasurementMs = clockMs.getAsLong() + MEASUREMENT_INTERVAL_MS;
      hasLoggedRefusal = false;
    }
    long usedBytes = pool.getUsedBytes();
    long limitBytes = pool.getLimitBytes();
    if (usedBytes + addedBytes - (isExistingState ? limitBytes : 0) > limitBytes) {
      String message =
          "Cannot add %d bytes to %d bytes of group state: towline.group.memory.bytes=%d"
              .formatted(addedBytes, usedBytes, limitBytes);
      // Most group responses have no field for the message.
      if (!hasLoggedRefusal) {
        LOG.warn("{}", message);
        hasLoggedRefusal = true;
      }
      throw new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE, message);
    }
    pool.forceReserve(addedBytes);
  }
}
