package io.towline.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.extension.BrokerActivity;
import io.towline.protocol.extension.BrokerActivity.GroupLag;
import io.towline.protocol.extension.BrokerActivity.Traffic;
import io.towline.protocol.extension.ClusterActivity;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ActivityCollectorTest {
  private final AtomicInteger readCount = new AtomicInteger();
  private final AtomicLong nowMs = new AtomicLong();

  @Test
  @Timeout(120)
  void mergesAThousandBrokersIntoBoundedListsAndReadsOnlyOnDemand() throws InterruptedException {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    for (int brokerId = 0; brokerId < 1_000; brokerId++) {
      builder.replay(new RegisterBrokerRecordBuilder().setBrokerId(brokerId).build());
    }
    var collector =
        new ActivityCollector(builder.build()::getBrokers, this::readActivity, nowMs::get);
    assertThat(readCount).hasValue(0);

    while (!collector.refreshSnapshot().cluster().isCurrent()) {
      Thread.sleep(10);
    }
    nowMs.set(9_000);
    ClusterActivity cluster = collector.refreshSnapshot().cluster();

    assertThat(readCount).hasValue(1_000);
    assertThat(cluster.brokerCount()).isEqualTo(999);
    assertThat(cluster.clients()).containsExactly(new Traffic("loader", 4_995, 999));
    assertThat(cluster.groups()).hasSize(10).first().returns("group-999", GroupLag::groupId);
    assertThat(ClusterActivity.decode(cluster.encode())).isEqualTo(cluster);
    assertThat(collector.refreshSnapshot().brokers().toString()).doesNotContain("loader");
    nowMs.set(60_000);
    assertThat(collector.refreshSnapshot().cluster()).isEqualTo(ClusterActivity.PENDING);
  }

  private Optional<BrokerActivity> readActivity(Broker broker) {
    readCount.incrementAndGet();
    List<Traffic> clients = List.of(new Traffic("loader", 5, 1));
    List<GroupLag> groups = List.of(new GroupLag("group-" + broker.id(), broker.id(), "orders-0"));
    return broker.id() == 0
        ? Optional.empty()
        : Optional.of(
            new BrokerActivity(
                "", 1, 5, 1, List.of(), List.of(), clients, List.of(), true, groups));
  }
}
