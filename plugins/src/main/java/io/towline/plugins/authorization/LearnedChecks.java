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
  private static final int MAX_CHECK_COUNT = 20_000;

  private record Key(Principal principal, InetAddress address, int apiKey) {}

  private final Map<Key, Set<Check>> checksByClient = new ConcurrentHashMap<>();

  @GuardedBy("this")
  private int checkCount;

  synchronized void addChecks(RequestInfo request, Set<Check> checks) {
    if (checkCount + checks.size() > MAX_CHECK_COUNT) {
      checksByClient.clear();
      checkCount = 0;
    }
    Set<Check> known =
        checksByClient.computeIfAbsent(createKey(request), _ -> ConcurrentHashMap.newKeySet());
    checkCount += (int) checks.stream().limit(MAX_CHECK_COUNT).filter(known::add).count();
  }

  Set<Check> getChecks(RequestInfo request) {
    return checksByClient.isEmpty()
        ? Set.of()
        : checksByClient.getOrDefault(createKey(request), Set.of());
  }

  private static Key createKey(RequestInfo request) {
    return new Key(request.caller().principal(), request.clientAddress(), request.requestType());
  }
}
