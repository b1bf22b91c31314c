package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.ScriptedLink;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.node.admin.StatusValues;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Principal;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 is the active controller and has a wrong clock. Node 3 is a broker on another host. */
class ClusterClocksTest {
  private static final long TRUE_TIME_MS = 1_800_000_000_000L;
  private static final long ERROR_MS = TimeUnit.DAYS.toMillis(8);
  private static final InetSocketAddress CONTROLLER = InetSocketAddress.createUnresolved("a", 9093);

  private final ScriptedLink link = new ScriptedLink();
  private final Random random = new Random(1);
  private MetadataImage image = MetadataImage.EMPTY;

  @ParameterizedTest
  @CsvSource({"1, 1", "1, -1", "2, 1", "2, -1"})
  void boundsTheClockOfTheControllersHostByAPeer(int brokerId, int errorSign) {
    registerPeer(IncarnationIds.generateWithLeases(random));
    long wrongTimeMs = TRUE_TIME_MS + errorSign * ERROR_MS;
    ClusterClocks clocks = startClocks(brokerId, "a", wrongTimeMs);
    assertThat(clocks.getEarliestTimeMs()).isZero();

    var values = new StatusValues();
    values.addClock(3, () -> TRUE_TIME_MS);
    ScriptedLink.Sent sent = link.takeRequests(0).getFirst();
    var caller =
        new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED);
    sent.response().complete(values.describeValue((DescribeConfigsRequest) sent.request(), caller));
    link.advanceTime(0);

    assertThat(clocks.getEarliestTimeMs()).isEqualTo(Math.min(TRUE_TIME_MS, wrongTimeMs));
    assertThat(clocks.getLatestTimeMs()).isEqualTo(Math.max(TRUE_TIME_MS, wrongTimeMs));
  }

  @Test
  void expiresNothingUntilAnUnreachablePeerIsUnregistered() {
    registerPeer(IncarnationIds.generateWithLeases(random));
    ClusterClocks clocks = startClocks(1, "a", TRUE_TIME_MS);
    for (int count = 0; count < 3; count++) {
      link.takeRequests(1_000).getFirst().response().completeExceptionally(new IOException());
      assertThat(clocks.getEarliestTimeMs()).isZero();
    }

    image = MetadataImage.EMPTY;
    clocks.handleUpdate(new MetadataUpdate(image, TRUE_TIME_MS, true));
    link.advanceTime(0);

    assertThat(clocks.getEarliestTimeMs()).isEqualTo(TRUE_TIME_MS + link.getNowMs());
  }

  // Expected to fail: "Nothing expires by age after a start" in docs/known-issues.md
  @Test
  void expiresRecordsByACorrectClockWhileItsOnlyPeerIsDown() {
    registerPeer(IncarnationIds.generateWithLeases(random));
    ClusterClocks clocks = startClocks(1, "a", TRUE_TIME_MS);
    while (link.getNowMs() < TimeUnit.HOURS.toMillis(1)) {
      link.takeRequests(1_000)
          .forEach(request -> request.response().completeExceptionally(new IOException()));
    }

    long timeMs = clocks.getEarliestTimeMs();

    assertThatThrownBy(() -> assertThat(timeMs).isGreaterThanOrEqualTo(TRUE_TIME_MS))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void waitsForNoPeerIfTheControllerIsOnAnotherHost() {
    registerPeer(IncarnationIds.generateWithLeases(random));
    assertThat(startClocks(2, "b", TRUE_TIME_MS).getEarliestTimeMs()).isEqualTo(TRUE_TIME_MS);
  }

  @Test
  void sendsNoRequestToAStockPeer() {
    registerPeer(Uuid.generate(random));
    assertThat(startClocks(1, "a", TRUE_TIME_MS).getEarliestTimeMs()).isEqualTo(TRUE_TIME_MS);
    assertThat(link.takeRequests(120_000)).isEmpty();
  }

  // Expected to fail: journal/bugs/replication/R-015-follower-clock.md
  @Test
  void boundsAFastClockBesideOnlyStockPeers() {
    registerPeer(Uuid.generate(random));
    long timeMs = startClocks(1, "a", TRUE_TIME_MS + ERROR_MS).getEarliestTimeMs();

    assertThatThrownBy(() -> assertThat(timeMs).isLessThanOrEqualTo(TRUE_TIME_MS))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void usesTheControllersClockIfThePeerRespondsWithoutAValue() {
    registerPeer(IncarnationIds.generateWithLeases(random));
    ClusterClocks clocks = startClocks(1, "a", TRUE_TIME_MS);
    link.answerRequest(0, DescribeConfigsRequest.class, new DescribeConfigsResponse(0, List.of()));
    link.advanceTime(0);
    assertThat(clocks.getEarliestTimeMs()).isEqualTo(TRUE_TIME_MS);
  }

  private ClusterClocks startClocks(int brokerId, String host, long controllerTimeMs) {
    var peers =
        new ClockPeers(
            brokerId,
            List.of(host),
            () -> image,
            () -> Map.of(1, CONTROLLER),
            link,
            _ -> link.connect(CONTROLLER, "peer"));
    var clocks = new ClusterClocks(peers, () -> brokerId != 1, random);
    clocks.handleUpdate(new MetadataUpdate(image, controllerTimeMs, true));
    link.advanceTime(0);
    return clocks;
  }

  private void registerPeer(Uuid incarnationId) {
    var registration =
        new RegisterBrokerRecordBuilder()
            .setBrokerId(3)
            .setIncarnationId(incarnationId)
            .setEndPoints(List.of(new RegisteredEndpoint("PLAINTEXT", "c", 9092, (short) 0)))
            .build();
    MetadataImageBuilder builder = image.toBuilder();
    builder.replay(registration);
    image = builder.build();
  }
}
