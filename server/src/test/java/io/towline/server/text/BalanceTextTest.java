package io.towline.server.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.BalanceStatus.Progress;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.BrokerUsage;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BalanceTextTest {
  @Test
  void showsBytesAndTheRemainingTime() {
    assertThat(
            BalanceText.formatProgress(
                new Progress(3, 2, 7, 1_500_000_000L, 6_000_000_000L, 30_000)))
        .isEqualTo("[####------------] 25%  1.5 GB of 6.0 GB, 3 of 12 moves, 1 min 30 s left");
  }

  @Test
  void countsMovesWithoutBytesAndEndsOnlyWithTheLastMove() {
    assertThat(BalanceText.formatProgress(new Progress(1, 1, 0, 0, 0, 100)))
        .contains("50%")
        .doesNotContain("left");
    assertThat(BalanceText.formatProgress(new Progress(1, 1, 0, 999_999, 999_999, 100)))
        .contains("99%  1.0 MB");
  }

  @Test
  void listsADrainingBrokerAndTheLargestOfAThousand() {
    List<BalanceStatus.Broker> brokers =
        IntStream.range(0, 1_000)
            .mapToObj(id ->
                new BalanceStatus.Broker(
                    id,
                    id == 3 ? BrokerRole.DRAINING : BrokerRole.AVAILABLE,
                    new BrokerUsage(id, 0, 1, 1),
                    0,
                    -1,
                    -1,
                    0,
                    ""))
            .toList();

    List<String> lines =
        BalanceText.formatStatus(
            new BalanceStatus(
                true,
                BalanceStatus.Activity.BLOCKED,
                true,
                "",
                new Progress(0, 0, 0, 0, 0, 0),
                Map.of(MoveReason.DRAIN, 1),
                Map.of(),
                brokers,
                List.of()));

    assertThat(lines).hasSizeLessThan(30);
    assertThat(String.join("\n", lines))
        .contains("1 partition cannot be drained", "3       draining", "999 B", "980 more");
  }

  @ParameterizedTest
  @EnumSource(names = {"DRAIN", "REBUILD", "REPLICATION_FACTOR"})
  void namesTheRemedyForAVolumeThatBlocksACopy(MoveReason reason) {
    assertThat(BalanceText.formatBlocked(Map.of(reason, 1)))
        .singleElement()
        .asString()
        .contains("cordoned.log.dirs");
  }

  @Test
  void replacesControlCharactersInCells() {
    var table = new Table("CLIENT");
    table.addRow("a\033[2J\nb");

    assertThat(table.formatLines()).containsExactly("", "CLIENT", "a?[2J?b");
  }
}
