package io.towline.simulator.search;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hashes an object graph by reflection, so that a new field of the core is part of its state
 * without a change here. A time counts only as expired, due within a short timer, or later.
 */
final class Fingerprint {
  /**
   * Constants, request numbers, logging state, counters that only scale a short delay, and
   * measurements that only start a handover. {@link VoterProcess} fails if those have an effect.
   */
  private static final Set<String> IGNORED_FIELDS =
      Set.of(
          "config",
          "clock",
          "random",
          "nextLogMs",
          "nextWarningMs",
          "nextRetentionMs",
          "Outbox.nextRequestId",
          "RaftCore.health",
          "FetchServer.reportListener",
          "ObserverRegistry.contacts",
          "VoterProgress.nextFetchDueMs",
          "OutboundRequest.id",
          "Campaign.failures",
          "Peer.failureCount",
          "ElectionTimer.lostRoundCount",
          "LeaderDiscovery.retryMs",
          "VoterProcess.outputs");

  /** The times from which a long timer counts. All other times are deadlines. */
  private static final Set<String> START_TIME_FIELDS = Set.of("waitStartMs", "lastContactMs");

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return listFields(type);
        }
      };

  private final IdentityHashMap<Object, Integer> visitIndexes = new IdentityHashMap<>();
  private final long nowMs;
  private long hash;

  private Fingerprint(long nowMs) {
    this.nowMs = nowMs;
  }

  static long compute(Object root, long nowMs) {
    var fingerprint = new Fingerprint(nowMs);
    fingerprint.addObject(root);
    return fingerprint.hash;
  }

  static long combine(long hash, long value) {
    long mixed = (hash + value + 1) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }

  private void addObject(@Nullable Object value) {
    switch (value) {
      case null -> addLong(Long.MIN_VALUE);
      case Number number -> addLong(number.longValue());
      case Boolean _, String _ -> addLong(value.hashCode());
      case Enum<?> constant -> addObject(constant.name());
      case Class<?> type -> addObject(type.getName());
      case ByteBuffer buffer -> addLong(buffer.hashCode());
      case Collection<?> elements -> {
        addLong(elements.size());
        elements.forEach(this::addObject);
      }
      case Map<?, ?> map -> {
        addObject(map.keySet());
        addObject(map.values());
      }
      default -> addInstance(value);
    }
  }

  private void addInstance(Object instance) {
    addObject(instance.getClass().getName());
    if (instance.getClass().isArray()) {
      for (int index = 0; index < Array.getLength(instance); index++) {
        addObject(Array.get(instance, index));
      }
      return;
    }
    // Only mutable objects have an identity that matters.
    Integer visitIndex =
        instance instanceof Record ? null : visitIndexes.putIfAbsent(instance, visitIndexes.size());
    if (visitIndex != null) {
      addLong(visitIndex);
      return;
    }
    try {
      for (Field field : FIELDS.get(instance.getClass())) {
        addField(field.getName(), field.get(instance));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot read a field of " + instance.getClass(), e);
    }
  }

  private void addField(String name, @Nullable Object value) {
    if (value instanceof Long timeMs && name.endsWith("Ms") && timeMs >= 0) {
      long remainingMs = timeMs - nowMs;
      addObject(remainingMs > (START_TIME_FIELDS.contains(name) ? -VoterProcess.LONG_TIMER_MS : 0));
      addObject(remainingMs > VoterProcess.SHORT_TIMER_MS);
    } else if (value instanceof Map<?, ?> byRequestId && name.equals("inFlight")) {
      addObject(new TreeMap<Object, Object>(byRequestId).values());
    } else {
      addObject(value);
    }
  }

  private void addLong(long value) {
    hash = combine(hash, value);
  }

  private static List<Field> listFields(Class<?> type) {
    var fields = new ArrayList<Field>();
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !IGNORED_FIELDS.contains(field.getName())
            && !IGNORED_FIELDS.contains(owner.getSimpleName() + "." + field.getName())) {
          field.setAccessible(true);
          fields.add(field);
        }
      }
    }
    return fields;
  }
}
