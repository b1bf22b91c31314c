package io.towline.plugins.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.QuotaEntity;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.server.quota.ClientQuotaCallback;
import org.apache.kafka.server.quota.ClientQuotaEntity;
import org.apache.kafka.server.quota.ClientQuotaType;
import org.junit.jupiter.api.Test;

// journal/bugs/network/N-870-quota-callback.md
class QuotaAdapterTest {
  private static final BlockingQueue<String> CALLS = new LinkedBlockingQueue<>();

  /** Fails at its first removal. */
  public static final class FailingCallback implements ClientQuotaCallback {
    private final AtomicBoolean hasFailed = new AtomicBoolean();

    @Override
    public void updateQuota(ClientQuotaType type, ClientQuotaEntity entity, double value) {
      CALLS.add("update");
    }

    @Override
    public void removeQuota(ClientQuotaType type, ClientQuotaEntity entity) {
      if (!hasFailed.getAndSet(true)) {
        throw new NoClassDefFoundError("example/Store");
      }
      CALLS.add("removal");
    }

    @Override
    public Map<String, String> quotaMetricTags(
        ClientQuotaType type, KafkaPrincipal principal, String clientId) {
      return Map.of();
    }

    @Override
    public Double quotaLimit(ClientQuotaType type, Map<String, String> tags) {
      return null;
    }

    @Override
    public boolean quotaResetRequired(ClientQuotaType type) {
      return false;
    }

    @Override
    public void configure(Map<String, ?> properties) {}

    @Override
    public void close() {}
  }

  @Test
  void repeatsTheRemovalOfAFailedUpdate() throws InterruptedException {
    var config =
        new Config(
            "test",
            Map.of(
                "process.roles", "broker",
                "client.quota.callback.class", FailingCallback.class.getName(),
                "towline.plugin.timeout.ms", "600000"));
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(
        new ClientQuotaRecord(
            List.of(new QuotaEntityPart(QuotaEntity.USER, "alice")),
            "producer_byte_rate",
            1,
            false));
    try (var metrics = new Metrics();
        var adapter = new QuotaAdapter(config, "cluster", metrics)) {
      adapter.handleUpdate(new MetadataUpdate(builder.build(), 0, /* isCaughtUp= */ true));
      assertThat(CALLS.poll(60, SECONDS)).isEqualTo("update");

      adapter.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY, 0, /* isCaughtUp= */ true));

      assertThat(CALLS.poll(60, SECONDS)).isEqualTo("removal");
    }
  }
}
