package io.towline.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.ExemptTopics;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LeadershipLeaseTest {
  private static final int INTERVAL_MS = 2_000;
  private static final BrokerHeartbeatResponse STOCK_RESPONSE =
      new BrokerHeartbeatResponseBuilder().setIsFenced(false).setIsCaughtUp(true).build();

  private final LeadershipLease lease = new LeadershipLease();

  @Test
  void expiresThreeIntervalsAfterAStockControllersResponse() {
    assertThat(lease.applyResponse(STOCK_RESPONSE, 0, INTERVAL_MS)).isEqualTo(INTERVAL_MS);
    assertThat(lease.isValid(3 * INTERVAL_MS - 1)).isTrue();
    assertThat(lease.isValid(3 * INTERVAL_MS)).isFalse();
  }

  @Test
  void reportsAnExemptionForTenMinutes() {
    lease.renewExemption(List.of("events"), 0);
    assertThat(SuspicionExemption.SENDER.isReportedIn(lease.appendExemption(List.of(), 599_999)))
        .isTrue();
    assertThat(lease.appendExemption(List.of(), 600_000)).isEmpty();
  }

  @Test
  void exemptsEachTopicForTenMinutes() {
    lease.renewExemption(List.of("first"), 0);
    lease.renewExemption(List.of("second"), 1_000);

    assertThat(listExemptTopics(599_999)).containsExactly("first", "second");
    assertThat(listExemptTopics(600_000)).containsExactly("second");
  }

  @Test
  void exemptsEveryTopicWhileTooManyAreInUse() {
    lease.renewExemption(IntStream.range(0, 100).mapToObj(Integer::toString).toList(), 0);
    lease.renewExemption(List.of("first"), 1_000);

    assertThat(lease.appendExemption(List.of(), 1_000)).hasSize(1);
    assertThat(listExemptTopics(600_000)).containsExactly("first", "second", "unused");
    lease.renewExemption(List.of("second"), 600_001);
    assertThat(listExemptTopics(601_000)).containsExactly("second");
  }

  private List<String> listExemptTopics(long nowMs) {
    ExemptTopics topics = ExemptTopics.findIn(lease.appendExemption(List.of(), nowMs));
    return Stream.of("first", "second", "unused").filter(topics::mayContain).toList();
  }

  @Test
  void assumesNoFenceOfAnExemptBrokerForOneSessionAfterItsLease() {
    lease.applyResponse(LeaseGrant.create(600, true, false).encode(STOCK_RESPONSE), 0, INTERVAL_MS);
    assertThat(lease.isExemptWithinSession(1_000)).isFalse();
    lease.renewExemption(List.of("events"), 0);
    assertThat(lease.isExemptWithinSession(9_599)).isTrue();
    assertThat(lease.isExemptWithinSession(9_600)).isFalse();
  }

  @Test
  void reportsAConditionOnlyWithoutALongLease() {
    lease.applyResponse(LeaseGrant.create(600, true, false).encode(STOCK_RESPONSE), 0, INTERVAL_MS);
    assertThat(BrokerCondition.findIn(lease.appendCondition(List.of())))
        .isEqualTo(BrokerCondition.NORMAL);
    assertThat(lease.isValid(600)).isFalse();

    lease.applyResponse(STOCK_RESPONSE, 0, INTERVAL_MS);
    assertThat(lease.appendCondition(List.of())).isEmpty();
  }
}
