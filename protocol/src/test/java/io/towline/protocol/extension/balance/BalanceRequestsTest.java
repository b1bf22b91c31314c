package io.towline.protocol.extension.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ApiException;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BalanceRequestsTest {
  @Test
  void decodesEveryCommandAndQuery() {
    List<BalanceCommand> commands =
        List.of(
            new BalanceCommand.SetEnabled(true),
            new BalanceCommand.Start(false),
            new BalanceCommand.Cancel(),
            new BalanceCommand.Drain(List.of(1, 2)),
            new BalanceCommand.Undrain(List.of()),
            new BalanceCommand.SetReplicationFactor("a.b", 3));
    assertThat(commands).hasSameSizeAs(BalanceCommand.class.getPermittedSubclasses());
    for (BalanceCommand command : commands) {
      assertThat(BalanceRequests.decodeCommand(BalanceRequests.encodeCommand(command)))
          .isEqualTo(command);
      for (Query query :
          List.of(new Query.Status(), new Query.Busiest(), new Query.DryRun(command))) {
        assertThat(BalanceRequests.decodeQuery(BalanceRequests.encodeQuery(query)))
            .isEqualTo(query);
      }
    }
  }

  @Test
  void splitsLargeReportIntoEntries() {
    var broker =
        new BalanceStatus.Broker(
            7, BrokerRole.LOST, new BrokerUsage(1L << 40, 2, 3, 4), -1, 5, 6, 0, "a ) \u00e9");
    var status =
        new BalanceStatus(
            true,
            BalanceStatus.Activity.MOVING,
            false,
            "",
            new BalanceStatus.Progress(1, 2, 3, 4, 5, 6),
            Map.of(MoveReason.DRAIN, 1),
            Map.of("events", 2),
            Collections.nCopies(1_000, broker),
            List.of(new PartitionMove("events", 0, MoveReason.RACK, List.of(1), List.of(2), 9, 8)));
    var result = BalanceRequests.encodeReport(status).results().getFirst();
    assertThat(result.configs()).hasSizeGreaterThan(1);
    assertThat(BalanceRequests.decodeReport(result, BalanceStatus.class)).isEqualTo(status);
  }

  @Test
  void keepsTheEncodingAndSkipsLaterComponents() {
    var operation =
        BalanceRequests.encodeCommand(new BalanceCommand.Drain(List.of(1, 2)))
            .resources()
            .getFirst()
            .configs()
            .getFirst();
    assertThat(operation.name() + "=" + operation.value()).isEqualTo("Drain=( ( 1 2 ) )");
    assertThat(RecordText.decode("( 1 2 3 4 ( 5 ) x )", BrokerUsage.class))
        .isEqualTo(new BrokerUsage(1, 2, 3, 4));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "(", "( )", "( ( 1 )", "( ( x ) )", "( ( 99999999999 ) )"})
  void refusesMalformedCommand(String text) {
    var resource =
        new DescribeConfigsRequest.Resource(
            (byte) 4, BalanceRequests.RESOURCE_NAME, List.of("plan", "Drain", text));
    assertThatThrownBy(() ->
            BalanceRequests.decodeQuery(
                new DescribeConfigsRequest(List.of(resource), false, false)))
        .isInstanceOf(ApiException.class);
  }
}
