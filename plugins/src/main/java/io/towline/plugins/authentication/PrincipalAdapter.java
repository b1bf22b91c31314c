package io.towline.plugins.authentication;

import static java.util.Objects.requireNonNullElse;

import io.towline.config.Config;
import io.towline.config.plugin.PluginExecutor;
import io.towline.network.Endpoint;
import io.towline.network.Listeners;
import io.towline.network.PrincipalBuilder;
import io.towline.network.sasl.JdkAuthenticator;
import io.towline.network.sasl.SaslSettings;
import io.towline.plugins.KafkaTypes;
import io.towline.plugins.PluginClasses;
import io.towline.protocol.Principal;
import java.io.Closeable;
import java.net.InetAddress;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import javax.net.ssl.SSLSession;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.security.auth.AuthenticationContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.KafkaPrincipalBuilder;
import org.apache.kafka.common.security.auth.PlaintextAuthenticationContext;
import org.apache.kafka.common.security.auth.SaslAuthenticationContext;
import org.apache.kafka.common.security.auth.SslAuthenticationContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an operator's {@link KafkaPrincipalBuilder}. */
public final class PrincipalAdapter implements PrincipalBuilder.Adapter {
  @Override
  public PrincipalBuilder createBuilder(Config config, Endpoint listener) {
    return new ListenerBuilder(config, listener);
  }

  private static final class ListenerBuilder implements PrincipalBuilder {
    private static final Logger LOG = LoggerFactory.getLogger(PrincipalAdapter.class);

    private final Config config;
    private final Endpoint listener;
    private final PluginExecutor executor;
    private final Map<String, Object> properties;

    /** Stock has an instance for each connection, so none may serve two calls at a time. */
    private final Queue<KafkaPrincipalBuilder> idleBuilders = new ConcurrentLinkedQueue<>();

    ListenerBuilder(Config nodeConfig, Endpoint listener) {
      this.listener = listener;
      config = Listeners.getListenerConfig(nodeConfig, listener.listenerName());
      executor = new PluginExecutor("principal", JdkAuthenticator.THREAD_COUNT, config);
      properties =
          executor.start(
              config,
              SaslSettings.PRINCIPAL_BUILDER_CLASS,
              () -> {
                var _ =
                    PluginClasses.loadClass(
                        config,
                        SaslSettings.PRINCIPAL_BUILDER_CLASS,
                        config.get(SaslSettings.PRINCIPAL_BUILDER_CLASS),
                        KafkaPrincipalBuilder.class);
                return SecurityProperties.parseProperties(nodeConfig, listener.listenerName());
              });
      idleBuilders.add(
          executor.start(config, SaslSettings.PRINCIPAL_BUILDER_CLASS, this::createInstance));
    }

    @Override
    public CompletableFuture<BuiltPrincipal> buildPrincipal(
        InetAddress address, @Nullable SSLSession session, @Nullable SaslResult sasl) {
      return callBuilder(builder -> {
        KafkaPrincipal principal = builder.build(createContext(address, session, sasl));
        if (sasl != null && sasl.principal().tokenAuthenticated()) {
          principal.tokenAuthenticated(true);
        }
        return wrapPrincipal(principal, trySerialize(builder, principal));
      });
    }

    @Override
    public CompletableFuture<BuiltPrincipal> deserializePrincipal(byte[] serialized) {
      return callBuilder(builder -> wrapPrincipal(builder.deserialize(serialized), serialized));
    }

    @Override
    public void close() {
      executor.closeAfter(() -> {
        for (KafkaPrincipalBuilder builder : idleBuilders) {
          if (builder instanceof Closeable closeable) {
            closeable.close();
          }
        }
      });
    }

    private CompletableFuture<BuiltPrincipal> callBuilder(
        Function<KafkaPrincipalBuilder, BuiltPrincipal> call) {
      return executor.submit(() -> {
        KafkaPrincipalBuilder idle = idleBuilders.poll();
        KafkaPrincipalBuilder builder = idle != null ? idle : createInstance();
        try {
          return call.apply(builder);
        } finally {
          idleBuilders.add(builder);
        }
      });
    }

    private KafkaPrincipalBuilder createInstance() throws ReflectiveOperationException {
      KafkaPrincipalBuilder builder =
          PluginClasses.createInstance(
              config, SaslSettings.PRINCIPAL_BUILDER_CLASS, KafkaPrincipalBuilder.class);
      if (builder instanceof Configurable configurable) {
        configurable.configure(properties);
      }
      return builder;
    }

    private AuthenticationContext createContext(
        InetAddress address, @Nullable SSLSession session, @Nullable SaslResult sasl) {
      String name = listener.listenerName();
      if (sasl != null) {
        return new SaslAuthenticationContext(
            sasl.token() != null
                ? VerifiedTokenHandler.createCompletedServer(sasl.token())
                : requireNonNullElse(
                    sasl.server(), new CompletedServer(sasl.mechanism(), sasl.principal())),
            KafkaTypes.toProtocol(listener),
            address,
            name,
            Optional.ofNullable(session));
      }
      return session == null
          ? new PlaintextAuthenticationContext(address, name)
          : new SslAuthenticationContext(session, address, name);
    }

    /** As on stock, such a failure affects only the requests that a broker forwards. */
    private static byte @Nullable [] trySerialize(
        KafkaPrincipalBuilder builder, KafkaPrincipal principal) {
      try {
        return builder.serialize(principal);
      } catch (RuntimeException | AbstractMethodError e) {
        LOG.warn(
            "Cannot serialize {}, so its admin requests will fail: {}", principal, e.toString());
        return null;
      }
    }

    private static BuiltPrincipal wrapPrincipal(
        KafkaPrincipal principal, byte @Nullable [] serialized) {
      return new BuiltPrincipal(
          new Principal(
              principal.getPrincipalType(), principal.getName(), principal.tokenAuthenticated()),
          serialized,
          principal);
    }
  }
}
