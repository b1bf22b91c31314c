package io.towline.plugins.authorization;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.Principal;
import java.net.InetAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The checks for whose lack a client's connection was closed. Its later requests of that API get
 * them in advance, so that its retry succeeds although {@link ExpectedChecks} omits them.
 * Thread-safe.
 */
final class LearnedChecks {
  private static final int MAX_SIZE_BYTES = 4 << 20;

  /** A check and its entry, without the characters of its resource's name. */
  private static final int CHECK_BYTES = 160;

  private record Key(Principal principal, InetAddress address, int apiKey) {}

  private final Map<Key, Set<Check>> checksByClient = new ConcurrentHashMap<>();

  @GuardedBy("this")
  private long sizeBytes;

  synchronized void addChecks(RequestInfo request, Set<Check> checks) {
    if (sizeBytes + checks.stream().mapToLong(LearnedChecks::estimateBytes).sum()
        > MAX_SIZE_BYTES) {
      checksByClient.clear();
      sizeBytes = 0;
    }
    Set<Check> known =
        checksByClient.computeIfAbsent(createKey(request), _ -> ConcurrentHashMap.newKeySet());
    for (Check check : checks) {
      if (sizeBytes < MAX_SIZE_BYTES && known.add(check)) {
        sizeBytes += estimateBytes(check);
      }
    }
  }

  Set<Check> getChecks(RequestInfo request) {
    return checksByClient.isEmpty()
        ? Set.of()
        : checksByClient.getOrDefault(createKey(request), Set.of());
  }

  private static long estimateBytes(Check check) {
    String name = check.name();
    return CHECK_BYTES + (name == null ? 0 : (long) Character.BYTES * name.length());
  }

  private static Key createKey(RequestInfo request) {
    return new Key(request.caller().principal(), request.clientAddress(), request.requestType());
  }
}
