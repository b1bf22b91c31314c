package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingRegistrationTest {
  @TempDir Path directory;

  @Test
  void repeatsAnUnansweredRegistration() throws IOException {
    Uuid first = reserveId(5);

    assertThat(reserveId(5)).isEqualTo(first);
  }

  @Test
  void usesANewIdAfterANewEpochOrALoss() throws IOException {
    assertThat(new Uuid[] {reserveId(5), reserveId(9), reserveId(-1), reserveId(-1), reserveId(9)})
        .doesNotHaveDuplicates();
  }

  @Test
  void usesANewIdForAnOldEpochOnceRegistered() throws IOException {
    Uuid first = reserveId(5);
    new PendingRegistration(directory).delete();

    assertThat(reserveId(5)).isNotEqualTo(first);
  }

  private Uuid reserveId(long previousEpoch) throws IOException {
    return new PendingRegistration(directory).reserveIncarnationId(previousEpoch);
  }
}
