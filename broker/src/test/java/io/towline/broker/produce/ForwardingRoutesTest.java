package io.towline.broker.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ForwardingRoutesTest {
  private final ForwardingRoutes routes = new ForwardingRoutes();

  @Test
  void reportsALastingBacklogOncePerTimeout() {
    for (int index = 0; index < 64; index++) {
      addRequest(0);
    }
    routes.removeRequest();
    addRequest(9_000);
    assertThat(routes.takeOverload(9_000)).isFalse();
    assertThat(routes.takeOverload(11_000)).isTrue();
    assertThat(routes.takeOverload(11_000)).isFalse();
  }

  @Test
  void reportsNoBacklogOfAClientThatIsServedInTime() {
    addRequest(0);
    addRequest(11_000);
    assertThat(routes.takeOverload(11_000)).isFalse();
  }

  @Test
  void keepsTheRoutesOfThousandsOfPartitions() {
    for (int index = 0; index < 10_000; index++) {
      routes.addRoute(new ForwardingRoutes.Key("events", index), new ForwardingRoutes.Route(1, 0));
    }
    assertThat(routes.findRoute(new ForwardingRoutes.Key("events", 0))).isNotNull();
  }

  @Test
  void reportsAThrottleOnce() {
    routes.recordThrottle();
    assertThat(routes.takeOverload(0)).isTrue();
    assertThat(routes.takeOverload(0)).isFalse();
  }

  private void addRequest(long nowMs) {
    routes.addRequest(
        new ForwardingRoutes.Progress(new CompletableFuture<>(), new CompletableFuture<>()), nowMs);
  }
}
