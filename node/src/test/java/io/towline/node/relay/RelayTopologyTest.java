package io.towline.node.relay;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.extension.RelayLevel;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RelayTopologyTest {
  private final MetadataImageBuilder image = MetadataImage.EMPTY.toBuilder();

  @Test
  void balancesChildrenWithinTheirRackAndHedgesInAnother() {
    registerBrokers(1000, 3, RelayLevel.LARGE_CLUSTER);
    RelayTopology topology = computeTopology();

    for (int id = 0; id < 1000; id++) {
      List<Broker> relays = topology.listRelays(id);
      assertThat(relays).hasSize(2).allMatch(relay -> topology.isRelay(relay.id()));
      assertThat(relays.getFirst().rack()).isEqualTo("rack-" + id % 3);
      assertThat(relays.getLast().rack()).isNotEqualTo("rack-" + id % 3);
    }
    Map<Integer, Long> groupSizes =
        IntStream.range(0, 1000)
            .boxed()
            .collect(groupingBy(id -> topology.listRelays(id).getFirst().id(), counting()));
    assertThat(groupSizes).hasSize(63);
    assertThat(groupSizes.values()).allMatch(size -> size <= 18);
  }

  @Test
  void movesFewBrokersWhenARelayIsFenced() {
    registerBrokers(1000, 3, RelayLevel.LARGE_CLUSTER);
    RelayTopology before = computeTopology();
    int relayId = before.listRelays(0).getFirst().id();
    registerBroker(relayId, "rack-0", RelayLevel.LARGE_CLUSTER, true);
    RelayTopology after = computeTopology();

    assertThat(after.listRelays(relayId)).isEmpty();
    assertThat(IntStream.range(0, 1000).filter(id -> id != relayId))
        .filteredOn(
            id -> before.listRelays(id).getFirst().id() != after.listRelays(id).getFirst().id())
        .hasSizeLessThan(60);
  }

  @Test
  void formsATreeInASmallClusterOnlyOnRequest() {
    registerBrokers(49, 3, RelayLevel.LARGE_CLUSTER);
    registerBroker(49, "rack-0", RelayLevel.NONE, false);
    assertThat(computeTopology().listRelays(0)).isEmpty();

    registerBrokers(4, 3, RelayLevel.ALWAYS);
    RelayTopology topology = computeTopology();
    assertThat(IntStream.range(0, 50).filter(topology::isRelay)).hasSize(2).allMatch(id -> id < 4);
    assertThat(topology.listRelays(0)).hasSize(2).doesNotHaveDuplicates();
    assertThat(topology.listRelays(4)).isEmpty();
  }

  @Test
  void sharesRelaysAmongSmallRacks() {
    registerBrokers(160, 80, RelayLevel.LARGE_CLUSTER);

    assertThat(IntStream.range(0, 160).filter(computeTopology()::isRelay)).hasSize(10);
  }

  @Test
  void isNotRecomputedForTheSameBrokers() {
    registerBrokers(60, 3, RelayLevel.LARGE_CLUSTER);

    assertThat(computeTopology()).isSameAs(computeTopology());
  }

  private RelayTopology computeTopology() {
    return RelayTopology.EMPTY.update(image.cluster());
  }

  private void registerBrokers(int brokerCount, int rackCount, RelayLevel level) {
    for (int id = 0; id < brokerCount; id++) {
      registerBroker(id, "rack-" + id % rackCount, level, false);
    }
  }

  private void registerBroker(int brokerId, String rack, RelayLevel level, boolean isFenced) {
    image.replay(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(brokerId)
            .setRack(rack)
            .setFenced(isFenced)
            .setFeatures(level.appendTo(List.of()))
            .build());
  }
}
