package io.towline.plugins.authorization;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.network.Authorizer;
import io.towline.network.Exchange;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import java.net.InetAddress;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.metrics.Metrics;

/** Puts an operator's authorizer in front of every handler of a server. */
public final class AuthorizerAdapter implements Authorizer, MetadataListener, AutoCloseable {
  private static final Set<ApiKey> UNCHECKED_APIS =
      EnumSet.of(ApiKey.API_VERSIONS, ApiKey.SASL_HANDSHAKE, ApiKey.SASL_AUTHENTICATE);

  private final AuthorizerPlugin plugin;
  private final NodeGrants grants;
  private final LearnedChecks learned = new LearnedChecks();
  private volatile MetadataImage image = MetadataImage.EMPTY;

  public AuthorizerAdapter(Config config, String clusterId, Metrics metrics) {
    plugin = new AuthorizerPlugin(config, clusterId, metrics);
    grants = new NodeGrants(plugin, System::nanoTime);
  }

  /** Outside a handler, a server asks only whether a connection is another node's. */
  @Override
  public boolean isAllowed(
      Principal principal,
      InetAddress address,
      AclOperation operation,
      ResourceType type,
      String name) {
    return operation == AclOperation.CLUSTER_ACTION && grants.isKnownNode(principal, address);
  }

  @Override
  public <Q extends Request<R>, R extends Response> Consumer<Exchange<Q, R>> wrapHandler(
      NodeSettings.Role role, ApiKey api, Consumer<Exchange<Q, R>> handler) {
    if (UNCHECKED_APIS.contains(api)) {
      return handler;
    }
    Consumer<Exchange<Q, R>> target = AclRequests.wrapHandler(plugin, role, api, handler);
    return exchange ->
        new AuthorizedRequest<>(plugin, grants, learned, exchange, target)
            .start(ExpectedChecks.listChecks(exchange, role, image));
  }

  @Override
  public CompletableFuture<?> getStartup(String listenerName) {
    return plugin.getStartup(listenerName);
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    image = update.image();
    // An earlier state may have a permission that was revoked since.
    if (update.isCaughtUp() && plugin.publishAcls(update.image().acls())) {
      grants.recordAclChange();
    }
  }

  @Override
  public void close() {
    plugin.close();
  }
}
