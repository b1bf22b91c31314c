package io.towline.protocol.extension;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.BrokerActivity.GroupLag;
import io.towline.protocol.extension.BrokerActivity.ReplicaCopy;
import io.towline.protocol.extension.BrokerActivity.Traffic;
import org.junit.jupiter.api.Test;

class BrokerActivityTest {
  @Test
  void largestValueRoundTripsWithinTheLimitOfAString() {
    int count = BrokerActivity.MAX_ENTRY_COUNT;
    long max = Long.MAX_VALUE;
    String partition = "t".repeat(249) + "-" + Integer.MAX_VALUE;
    String name = BrokerActivity.truncateName("\u20ac".repeat(30_000));
    var partitions = nCopies(count, new Traffic(partition, max, max));
    var activity =
        new BrokerActivity(
            "h".repeat(260),
            max,
            max,
            max,
            partitions,
            partitions,
            nCopies(count, new Traffic(name, max, max)),
            nCopies(count, new ReplicaCopy(partition, Integer.MAX_VALUE, max, max, max, max)),
            false,
            nCopies(count, new GroupLag(name, max, partition)));

    assertThat(activity.encode().length()).isLessThanOrEqualTo(Short.MAX_VALUE);
    assertThat(BrokerActivity.decode(activity.encode())).isEqualTo(activity);
  }

  @Test
  void truncationKeepsSurrogatePairsWhole() {
    for (String prefix : new String[] {"", "a"}) {
      String name = BrokerActivity.truncateName(prefix + "\ud83d\ude9a".repeat(100));

      assertThat(name).endsWith("\ud83d\ude9a...");
    }
  }
}
