package io.towline.network.transport.server;

import io.towline.network.ClientTraffic;
import io.towline.protocol.extension.BrokerActivity;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts bytes by client id, for one interval at a time. Thread-safe. */
final class ClientCounters {
  /** A busy client sends early in each interval, so the limit leaves out rare ones. */
  static final int MAX_CLIENT_COUNT = 10_000;

  private record Counts(LongAdder producedBytes, LongAdder consumedBytes) {}

  private volatile Map<String, Counts> countsByClientId = new ConcurrentHashMap<>();

  void recordBytes(@Nullable String clientId, long producedBytes, long consumedBytes) {
    if (producedBytes == 0 && consumedBytes == 0) {
      return;
    }
    String name = clientId == null ? "" : BrokerActivity.truncateName(clientId);
    Map<String, Counts> current = countsByClientId;
    Counts counts = current.get(name);
    if (counts == null) {
      if (current.size() >= MAX_CLIENT_COUNT) {
        return;
      }
      counts = current.computeIfAbsent(name, _ -> new Counts(new LongAdder(), new LongAdder()));
    }
    if (producedBytes > 0) {
      counts.producedBytes().add(producedBytes);
    }
    if (consumedBytes > 0) {
      counts.consumedBytes().add(consumedBytes);
    }
  }

  /** Starts the next interval. A request that is being counted at that instant may be lost. */
  List<ClientTraffic> takeTraffic() {
    Map<String, Counts> previous = countsByClientId;
    countsByClientId = new ConcurrentHashMap<>();
    return previous.entrySet().stream()
        .map(entry ->
            new ClientTraffic(
                entry.getKey(),
                entry.getValue().producedBytes().sum(),
                entry.getValue().consumedBytes().sum()))
        .toList();
  }
}
