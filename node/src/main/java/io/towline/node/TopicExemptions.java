package io.towline.node;

import io.towline.protocol.extension.ExemptTopics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** When the exemption of each topic ends on this broker. Thread-safe. */
final class TopicExemptions {
  /** Bounds a heartbeat's size. A further topic exempts all of them. */
  private static final int MAX_TOPIC_COUNT = 32;

  private final Map<Integer, Long> endTimesMsByNameHash = new ConcurrentHashMap<>();
  private volatile long overflowEndMs = Long.MIN_VALUE;

  void renewExemptions(List<String> topicNames, long endMs) {
    for (String name : topicNames) {
      if (endTimesMsByNameHash.size() < MAX_TOPIC_COUNT
          || endTimesMsByNameHash.containsKey(name.hashCode())) {
        endTimesMsByNameHash.put(name.hashCode(), endMs);
      } else {
        overflowEndMs = endMs;
      }
    }
  }

  /** The order is stable, because a relay carries only a heartbeat that repeats the last one. */
  ExemptTopics getExemptTopics(long nowMs) {
    endTimesMsByNameHash.values().removeIf(endMs -> endMs <= nowMs);
    return nowMs < overflowEndMs
        ? ExemptTopics.ALL
        : new ExemptTopics(endTimesMsByNameHash.keySet().stream().sorted().toList());
  }
}
