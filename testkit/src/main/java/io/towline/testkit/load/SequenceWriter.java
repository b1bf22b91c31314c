package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.SequenceWrite;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;

/**
 * Creates numbered metadata entries one at a time. Each is a client quota, since creating one twice
 * is harmless and any broker lists them all from its own metadata.
 */
final class SequenceWriter implements Client {
  private static final Duration INTERVAL = Duration.ofMillis(150);

  private final HistoryWriter history;
  private final Admin admin;
  private int nextIndex;

  SequenceWriter(Target target, HistoryWriter history) {
    this.history = history;
    admin = target.createAdmin();
  }

  @Override
  public void runStep() throws InterruptedException {
    writeEntry();
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  /** Creates the next entry, and returns its index if it was acknowledged. */
  OptionalInt writeEntry() throws InterruptedException {
    int index = nextIndex++;
    var alteration =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, Integer.toString(index))),
            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1e9)));
    long startMicros = history.getTimeMicros();
    boolean acknowledged =
        AdminCalls.waitForResult(
                admin.alterClientQuotas(List.of(alteration)).all().thenApply(_ -> true), history)
            .isPresent();
    history.append(new SequenceWrite(index, acknowledged, startMicros, history.getTimeMicros()));
    return acknowledged ? OptionalInt.of(index) : OptionalInt.empty();
  }
}
