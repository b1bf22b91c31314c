package io.towline.protocol.extension;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FullDirectoriesTest {
  @Test
  void roundTripsWithoutListingAFullDirectoryAsOffline() {
    List<Uuid> offlineIds = BrokerCondition.NORMAL.appendTo(List.of(new Uuid(1, 2)));
    var full = new FullDirectories(Set.of(new Uuid(3, 4), new Uuid(5, 6)));

    List<Uuid> encoded = full.appendTo(offlineIds);

    assertThat(FullDirectories.findIn(encoded)).isEqualTo(full);
    assertThat(encoded).containsAll(offlineIds).doesNotContainAnyElementsOf(full.directoryIds());
    assertThat(FullDirectories.NONE.appendTo(offlineIds)).isEqualTo(offlineIds);
    assertThat(FullDirectories.findIn(offlineIds)).isEqualTo(FullDirectories.NONE);
  }
}
