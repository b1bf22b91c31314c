package io.towline.plugins.authorization;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.network.Caller;
import io.towline.network.ConnectionException;
import io.towline.network.RequestSender;
import io.towline.network.Server;
import io.towline.network.transport.NettyNetwork;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.message.group.DeleteGroupsRequest;
import io.towline.protocol.message.group.DeleteGroupsResponse;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.ListGroupsResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Handlers behind an authorizer that allows every name but "secret". */
class AuthorizerAdapterTest {
  private static final int TIMEOUT_MS = 60_000;

  private final AtomicInteger effectCount = new AtomicInteger();
  private final Socket portReservation = new Socket();
  private final Metrics metrics = new Metrics();
  private final AuthorizerAdapter authorizer;
  private final NettyNetwork network;
  private final Server server;

  /** Allows every name but one. */
  public static final class NameAuthorizer extends StandardAuthorizer {
    /** Its listeners are ready at once. */
    @Override
    public Map<Endpoint, ? extends CompletionStage<Void>> start(AuthorizerServerInfo server) {
      return Map.of();
    }

    @Override
    public List<AuthorizationResult> authorize(
        AuthorizableRequestContext context, List<Action> actions) {
      if (actions.stream().anyMatch(action -> action.resourcePattern().name().equals("failing"))) {
        throw new IllegalStateException("no policy server");
      }
      return actions.stream()
          .map(action ->
              action.resourcePattern().name().equals("secret")
                  ? AuthorizationResult.DENIED
                  : AuthorizationResult.ALLOWED)
          .toList();
    }
  }

  AuthorizerAdapterTest() throws IOException {
    portReservation.setReuseAddress(true);
    portReservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    var config =
        new Config(
            "test",
            Map.of(
                "node.id",
                "1",
                "process.roles",
                "broker",
                "listeners",
                "PLAINTEXT://127.0.0.1:" + portReservation.getLocalPort(),
                "listener.security.protocol.map",
                "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT",
                "controller.listener.names",
                "CONTROLLER",
                "authorizer.class.name",
                NameAuthorizer.class.getName()));
    authorizer = new AuthorizerAdapter(config, "cluster", metrics);
    network = new NettyNetwork(config);
    server = network.createServer(NodeSettings.Role.BROKER, authorizer);
    server.register(
        ApiVersionsRequest.class,
        exchange ->
            exchange.sendResponse(
                new ApiVersionsResponseBuilder()
                    .setApiKeys(
                        List.of(
                            new ApiVersionsResponse.ApiVersion(
                                ApiKey.DELETE_GROUPS.id(), (short) 0, (short) 0),
                            new ApiVersionsResponse.ApiVersion(
                                ApiKey.LIST_GROUPS.id(), (short) 0, (short) 0)))
                    .build()));
  }

  @AfterEach
  void stopServer() throws IOException {
    network.close();
    authorizer.close();
    metrics.close();
    portReservation.close();
  }

  @Test
  void repeatsAHandlerThatHasReceivedNoPermission() {
    startServer(_ -> true);

    assertThat(deleteGroups().join().results())
        .extracting(DeleteGroupsResponse.Result::groupId)
        .containsExactly("open");
    assertThat(effectCount).hasValue(1);
  }

  @Test
  void closesTheConnectionInsteadOfRepeatingAPermittedHandlerAndServesTheRetry() {
    startServer(caller -> caller.authorizeCluster(AclOperation.ALTER));

    assertThatThrownBy(deleteGroups()::join).hasCauseInstanceOf(ConnectionException.class);
    assertThat(effectCount).hasValue(0);
    assertThat(deleteGroups().join().results())
        .extracting(DeleteGroupsResponse.Result::groupId)
        .containsExactly("open");
    assertThat(effectCount).hasValue(1);
  }

  @Test
  void neverTakesAPeersListingForAClients() {
    var isPeerByRun = new CopyOnWriteArrayList<Boolean>();
    server.register(
        ListGroupsRequest.class,
        exchange -> {
          isPeerByRun.add(exchange.caller().isAllowedOnCluster(AclOperation.CLUSTER_ACTION));
          exchange.sendResponse(new ListGroupsResponse(0, ErrorCode.NONE.code(), List.of()));
        });
    server.start();

    createSender().send(new ListGroupsRequest(List.of(), List.of()), TIMEOUT_MS).join();

    assertThat(isPeerByRun).containsExactly(true);
  }

  // journal/bugs/network/N-423-failing-authorizer-empties-listing.md
  @Test
  void sendsNoListingThatAFailureOfTheAuthorizerHasFiltered() {
    server.register(
        ListGroupsRequest.class,
        exchange -> {
          var _ = exchange.caller().isAllowed(AclOperation.DESCRIBE, ResourceType.GROUP, "failing");
          exchange.sendResponse(new ListGroupsResponse(0, ErrorCode.NONE.code(), List.of()));
        });
    server.start();

    assertThatThrownBy(
            createSender().send(new ListGroupsRequest(List.of(), List.of()), TIMEOUT_MS)::join)
        .hasCauseInstanceOf(ConnectionException.class);
  }

  private RequestSender createSender() {
    return network
        .createClient(NodeSettings.Role.BROKER, "test")
        .createSender("127.0.0.1", portReservation.getLocalPort());
  }

  private void startServer(Predicate<Caller> precondition) {
    server.register(
        DeleteGroupsRequest.class,
        exchange -> {
          Caller caller = exchange.caller();
          List<DeleteGroupsResponse.Result> results =
              exchange.request().groupsNames().stream()
                  .filter(name ->
                      precondition.test(caller)
                          && caller.authorize(AclOperation.DELETE, ResourceType.GROUP, name))
                  .map(name -> new DeleteGroupsResponse.Result(name, ErrorCode.NONE.code(), null))
                  .toList();
          effectCount.addAndGet(results.size());
          exchange.sendResponse(new DeleteGroupsResponse(0, results));
        });
    server.start();
  }

  private CompletableFuture<DeleteGroupsResponse> deleteGroups() {
    return createSender().send(new DeleteGroupsRequest(List.of("open", "secret")), TIMEOUT_MS);
  }
}
