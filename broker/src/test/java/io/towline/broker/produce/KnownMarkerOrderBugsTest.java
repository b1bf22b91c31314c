package io.towline.broker.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.message.transaction.WriteTxnMarkersRequest.Marker;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownMarkerOrderBugsTest {
  // journal/bugs/transactions/T-100-marker-after-connection-setup.md
  @Test
  void refusesASupersededMarkerOnAConnectionAcceptedAfterTheElection() {
    long electionTimeMs = 20;
    var marker = new Marker(5, (short) 0, true, List.of(), 1, (byte) 0);
    var arrival = new MarkerOrder.Arrival(1, electionTimeMs + 10, electionTimeMs + 11);

    boolean isAdmitted = new MarkerOrder().admitMarker(marker, arrival, electionTimeMs);

    assertThatThrownBy(() -> assertThat(isAdmitted).isFalse()).isInstanceOf(AssertionError.class);
  }
}
