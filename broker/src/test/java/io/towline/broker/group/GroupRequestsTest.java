package io.towline.broker.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.ScriptedEnvironment;
import io.towline.broker.metadata.NameCheckFixture;
import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.share.ShareStateStore;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.Feature;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.RegisterControllerRecord;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupRequestsTest {
  @ParameterizedTest
  @CsvSource({
    "OFFSET_COMMIT, true, 0",
    "OFFSET_FETCH, true, 0",
    "TXN_OFFSET_COMMIT, true, 0",
    "OFFSET_FETCH, false, 10",
    "TXN_OFFSET_COMMIT, false, 10"
  })
  void queriesTheQuorumOnlyIfAControllerLacksTheNameReuseBarrier(
      ApiKey api, boolean hasBarrier, int expectedQueryCount) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(
        new RegisterControllerRecord(
            100,
            IncarnationIds.generate(new SplittableRandom(1)),
            false,
            List.of(),
            hasBarrier
                ? PeerCapabilities.listControllerFeatures(0)
                : Feature.getSupportedRanges()));
    MetadataImage image = builder.build();
    var fixture = new NameCheckFixture(image);
    fixture.quorumOffset = image.endOffset();
    var requests = createRequests(fixture, image);
    Exchange<?, ?> exchange = createExchange(Map.of("api", api, "version", (short) 3));

    for (int count = 0; count < 10; count++) {
      var result =
          requests.runWithCurrentTopics(
              exchange, "readers", () -> CompletableFuture.completedFuture(true));
      fixture.link.advanceTime(10);
      assertThat(result).isCompletedWithValue(true);
    }

    assertThat(fixture.queryCount).isEqualTo(expectedQueryCount);
  }

  // journal/bugs/network/N-143-describe-share-offsets-closes-connection.md
  @ParameterizedTest
  @CsvSource({"false, readers", "true, ''"})
  void returnsAFailedFutureIfTheRefusalThrows(boolean isAllowed, String groupId) {
    var caller =
        new Caller(
            Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), (_, _, _, _, _) -> isAllowed);
    Exchange<?, ?> exchange =
        createExchange(Map.of("api", ApiKey.DESCRIBE_SHARE_GROUP_OFFSETS, "caller", caller));
    GroupRequests requests =
        createRequests(new NameCheckFixture(MetadataImage.EMPTY), MetadataImage.EMPTY);

    assertThat(
            requests.run(
                exchange,
                AclOperation.DESCRIBE,
                groupId,
                _ -> true,
                refused -> {
                  throw refused;
                }))
        .isCompletedExceptionally();
  }

  private GroupRequests createRequests(NameCheckFixture fixture, MetadataImage image) {
    var coordinator =
        new GroupCoordinator(
            new Config("test", Map.of("node.id", "1")),
            new ScriptedEnvironment(fixture.link, image),
            callback -> callback.accept(image.endOffset()),
            new MemoryPool(1 << 20),
            (ShareStateStore)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ShareStateStore.class},
                    (_, method, _) -> {
                      throw new AssertionError("Unexpected call of " + method);
                    }));
    return new GroupRequests(coordinator, fixture.nameCheck);
  }

  private static Exchange<?, ?> createExchange(Map<String, Object> results) {
    return (Exchange<?, ?>)
        Proxy.newProxyInstance(
            Exchange.class.getClassLoader(),
            new Class<?>[] {Exchange.class},
            (_, method, _) -> results.get(method.getName()));
  }

  // journal/bugs/network/N-427-group-with-many-topics-cannot-be-described.md
  @Test
  void checksEveryTopicAfterADenial() {
    var checkedNames = new ArrayList<String>();
    var caller =
        new Caller(
            Principal.ANONYMOUS,
            InetAddress.getLoopbackAddress(),
            (_, _, _, _, name) -> !checkedNames.add(name));

    assertThatThrownBy(() -> GroupRequests.authorizeTopics(caller, List.of("a", "b", "c")))
        .isInstanceOf(ApiException.class);
    assertThat(checkedNames).containsExactly("a", "b", "c");
  }
}
