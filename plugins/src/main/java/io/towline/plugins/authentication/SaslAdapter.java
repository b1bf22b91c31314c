package io.towline.plugins.authentication;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginExecutor;
import io.towline.network.sasl.JdkAuthenticator;
import io.towline.network.sasl.JdkLogin;
import io.towline.network.sasl.KerberosMechanism;
import io.towline.network.sasl.KerberosNames;
import io.towline.network.sasl.OAuthMechanism;
import io.towline.network.sasl.OAuthSettings;
import io.towline.network.sasl.SaslMechanism;
import io.towline.network.sasl.SaslPlugins;
import io.towline.network.sasl.SaslSettings;
import io.towline.plugins.PluginClasses;
import io.towline.protocol.Principal;
import java.util.Locale;
import java.util.Map;
import javax.security.auth.Subject;
import javax.security.auth.login.LoginException;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.auth.Login;
import org.apache.kafka.common.security.authenticator.DefaultLogin;
import org.apache.kafka.common.security.authenticator.LoginManager;
import org.apache.kafka.common.security.authenticator.SaslClientCallbackHandler;
import org.apache.kafka.common.security.authenticator.SaslServerCallbackHandler;
import org.apache.kafka.common.security.kerberos.KerberosClientCallbackHandler;
import org.apache.kafka.common.security.kerberos.KerberosLogin;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerRefreshingLogin;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslClientCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.internals.unsecured.OAuthBearerUnsecuredValidatorCallbackHandler;
import org.apache.kafka.common.security.plain.internals.PlainServerCallbackHandler;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a mechanism whose callback handler or login is an operator's. Such plug-ins exchange
 * callbacks with the SASL providers of kafka-clients, and cast to their classes, so those providers
 * run too.
 */
public final class SaslAdapter implements SaslPlugins.Adapter {
  private static final Logger LOG = LoggerFactory.getLogger(SaslAdapter.class);
  private static final String SERVICE_NAME = "kafka";

  /** A configured callback handler, and the login of its listener or client. */
  private record Session(
      Map<String, Object> properties, AuthenticateCallbackHandler handler, LoginManager login) {
    void close() {
      handler.close();
      login.release();
    }
  }

  @Override
  public SaslMechanism.Authenticator createAuthenticator(
      Config nodeConfig, String listenerName, SaslMechanism mechanism) {
    Config config = SaslPlugins.getMechanismConfig(nodeConfig, listenerName, mechanism);
    String name = mechanism.saslName();
    String handlerClass = SaslPlugins.getClassName(config, SaslSettings.SERVER_HANDLER_CLASS);
    var executor =
        new PluginExecutor(
            name.toLowerCase(Locale.ROOT) + "-server", JdkAuthenticator.THREAD_COUNT, config);
    Session session =
        executor.start(
            config,
            selectReportedKey(config, SaslSettings.SERVER_HANDLER_CLASS),
            () ->
                openSession(
                    nodeConfig,
                    listenerName,
                    name,
                    handlerClass.isEmpty()
                        ? createDefaultServerHandler(nodeConfig, listenerName, mechanism)
                        : createHandler(config, SaslSettings.SERVER_HANDLER_CLASS)));
    Subject subject = session.login().subject();
    if (name.equals(KerberosMechanism.NAME)) {
      return new JdkAuthenticator(
          executor,
          () -> KerberosMechanism.createServer(subject, session.properties(), session.handler()),
          KerberosNames.createReader(nodeConfig, listenerName),
          session::close);
    }
    return new JdkAuthenticator(
        executor,
        () ->
            Subject.callAs(
                subject,
                () ->
                    Sasl.createSaslServer(
                        name, SERVICE_NAME, "localhost", session.properties(), session.handler())),
        server ->
            Principal.ofUser(
                server.getAuthorizationID(),
                name.startsWith("SCRAM-")
                    && "true"
                        .equals(server.getNegotiatedProperty(ScramLoginModule.TOKEN_AUTH_CONFIG))),
        session::close);
  }

  @Override
  public SaslMechanism.Login createLogin(
      Config fileConfig, @Nullable String listenerName, SaslMechanism mechanism) {
    Config config =
        listenerName == null
            ? fileConfig
            : SaslPlugins.getMechanismConfig(fileConfig, listenerName, mechanism);
    String name = mechanism.saslName();
    var executor =
        new PluginExecutor(name.toLowerCase(Locale.ROOT) + "-login", JdkLogin.THREAD_COUNT, config);
    Session session =
        executor.start(
            config,
            selectReportedKey(config, SaslSettings.LOGIN_HANDLER_CLASS),
            () ->
                openSession(
                    fileConfig,
                    listenerName,
                    name,
                    config.get(SaslSettings.CLIENT_HANDLER_CLASS).isEmpty()
                        ? createDefaultClientHandler(name)
                        : createHandler(config, SaslSettings.CLIENT_HANDLER_CLASS)));
    return new JdkLogin(
        executor,
        new JdkLogin.Credentials() {
          @Override
          public Subject getSubject() {
            return session.login().subject();
          }

          @Override
          public SaslClient createClient(String host) throws SaslException {
            return Sasl.createSaslClient(
                new String[] {name},
                null,
                session.login().serviceName(),
                name.equals(KerberosMechanism.NAME)
                    ? KerberosMechanism.findServiceHost(host)
                    : host,
                session.properties(),
                session.handler());
          }
        },
        session::close);
  }

  private static Session openSession(
      Config config,
      @Nullable String listenerName,
      String mechanism,
      AuthenticateCallbackHandler handler)
      throws LoginException {
    Map<String, Object> properties = SecurityProperties.parseProperties(config, listenerName);
    JaasContext jaas =
        listenerName == null
            ? JaasContext.loadClientContext(properties)
            : JaasContext.loadServerContext(
                ListenerName.normalised(listenerName), mechanism, properties);
    handler.configure(properties, mechanism, jaas.configurationEntries());
    Class<? extends Login> loginClass =
        switch (mechanism) {
          case KerberosMechanism.NAME -> KerberosLogin.class;
          case OAuthMechanism.NAME -> OAuthBearerRefreshingLogin.class;
          default -> DefaultLogin.class;
        };
    return new Session(
        properties,
        handler,
        LoginManager.acquireLoginManager(jaas, mechanism, loginClass, properties));
  }

  private static Setting<String> selectReportedKey(Config config, Setting<String> handlerSetting) {
    return config.isSet(handlerSetting) ? handlerSetting : SaslSettings.JAAS_CONFIG;
  }

  private static AuthenticateCallbackHandler createHandler(Config config, Setting<String> setting)
      throws ReflectiveOperationException {
    return PluginClasses.createInstance(config, setting, AuthenticateCallbackHandler.class);
  }

  private static AuthenticateCallbackHandler createDefaultServerHandler(
      Config nodeConfig, String listenerName, SaslMechanism mechanism) {
    if (mechanism instanceof OAuthMechanism) {
      return createUnsecuredValidator(nodeConfig, listenerName, mechanism);
    }
    return mechanism instanceof KerberosMechanism
        ? new SaslServerCallbackHandler()
        : new PlainServerCallbackHandler();
  }

  /**
   * Returns stock's default handler, or throws {@link ConfigException} unless the settings show
   * that the operator expects unsigned tokens.
   */
  private static AuthenticateCallbackHandler createUnsecuredValidator(
      Config nodeConfig, String listenerName, SaslMechanism mechanism) {
    Config config = SaslPlugins.getMechanismConfig(nodeConfig, listenerName, mechanism);
    String key = config.prefixes().getFirst() + SaslSettings.SERVER_HANDLER_CLASS.name();
    boolean hasUnsecuredOption =
        JaasContext.loadServerContext(
                ListenerName.normalised(listenerName),
                mechanism.saslName(),
                SecurityProperties.parseProperties(nodeConfig, listenerName))
            .configurationEntries()
            .stream()
            .flatMap(entry -> entry.getOptions().keySet().stream())
            .anyMatch(option -> option.startsWith("unsecured"));
    if (!hasUnsecuredOption || config.isSet(OAuthSettings.JWKS_URL)) {
      throw new ConfigException(
          "%s: %s is required, or the listener would accept unsigned tokens from anybody. Set it to %s to verify tokens, or to %s to accept that"
              .formatted(
                  config.source(),
                  key,
                  OAuthBearerValidatorCallbackHandler.class.getName(),
                  OAuthBearerUnsecuredValidatorCallbackHandler.class.getName()));
    }
    LOG.warn(
        "Listener {} accepts unsigned tokens from anybody, because {} is not set",
        listenerName,
        key);
    return new OAuthBearerUnsecuredValidatorCallbackHandler();
  }

  private static AuthenticateCallbackHandler createDefaultClientHandler(String mechanism) {
    return switch (mechanism) {
      case KerberosMechanism.NAME -> new KerberosClientCallbackHandler();
      case OAuthMechanism.NAME -> new OAuthBearerSaslClientCallbackHandler();
      default -> new SaslClientCallbackHandler();
    };
  }
}
