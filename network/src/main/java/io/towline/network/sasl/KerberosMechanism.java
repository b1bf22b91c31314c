package io.towline.network.sasl;

import io.netty.util.NetUtil;
import io.towline.config.Config;
import io.towline.config.ProviderException;
import io.towline.config.plugin.PluginExecutor;
import io.towline.protocol.Principal;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import javax.security.auth.Subject;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.login.LoginException;
import javax.security.sasl.AuthorizeCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;

/** GSSAPI, on the JDK's Kerberos. */
public final class KerberosMechanism implements SaslMechanism {
  public static final String NAME = "GSSAPI";

  @Override
  public String saslName() {
    return NAME;
  }

  @Override
  public String loginModule() {
    return "com.sun.security.auth.module.Krb5LoginModule";
  }

  @Override
  public Authenticator createAuthenticator(
      Config nodeConfig, String listenerName, CredentialStore credentials) {
    Config config = SaslPlugins.getMechanismConfig(nodeConfig, listenerName, this);
    Map<String, String> options = JaasOptions.loadOptions(config, this);
    Function<SaslServer, Principal> principalReader =
        KerberosNames.createReader(nodeConfig, listenerName);
    var executor = new PluginExecutor("gssapi-server", JdkAuthenticator.THREAD_COUNT, config);
    // An acceptor needs only its keys, which the JDK reads again when the keytab changes.
    Subject subject = logIn(config, options, executor).getAcceptorSubject();
    return new JdkAuthenticator(
        executor,
        () -> createServer(subject, Map.of(), KerberosMechanism::authorizeAsSelf),
        principalReader,
        () -> {});
  }

  @Override
  public Login createLogin(Config config, Map<String, String> jaasOptions) {
    String serviceName =
        Optional.ofNullable(jaasOptions.get("serviceName"))
            .orElseGet(() -> config.get(KerberosSettings.SERVICE_NAME));
    var executor = new PluginExecutor("gssapi-login", JdkLogin.THREAD_COUNT, config);
    KerberosSubject subject = logIn(config, jaasOptions, executor);
    return new JdkLogin(
        executor,
        new JdkLogin.Credentials() {
          @Override
          public Subject getSubject() throws LoginException {
            return subject.getSubject();
          }

          @Override
          public SaslClient createClient(String host) throws SaslException {
            return Sasl.createSaslClient(
                new String[] {NAME}, null, serviceName, findServiceHost(host), Map.of(), null);
          }
        },
        () -> {});
  }

  /**
   * Blocks to return the host of a peer's service principal. As on stock, an IP address is resolved
   * to its name.
   */
  public static String findServiceHost(String host) {
    return NetUtil.createByteArrayFromIpAddressString(host) == null
        ? host
        : InetAddress.ofLiteral(host).getHostName();
  }

  /** Returns an acceptor for the service principal of {@code subject}. */
  public static SaslServer createServer(
      Subject subject, Map<String, ?> properties, CallbackHandler handler) {
    List<String> parts =
        KerberosNames.splitName(subject.getPrincipals().iterator().next().getName());
    return Subject.callAs(
        subject,
        () ->
            Sasl.createSaslServer(
                NAME, parts.get(1), parts.size() > 2 ? parts.get(2) : null, properties, handler));
  }

  private KerberosSubject logIn(
      Config config, Map<String, String> options, PluginExecutor executor) {
    return executor.start(
        config,
        SaslSettings.JAAS_CONFIG,
        () -> {
          try {
            return new KerberosSubject(loginModule(), options);
          } catch (LoginException e) {
            throw new ProviderException(
                config, SaslSettings.JAAS_CONFIG, "the Kerberos login failed: " + e.getMessage());
          }
        });
  }

  /** As on stock, a client acts as its authenticated name, whichever it has asked for. */
  private static void authorizeAsSelf(Callback[] callbacks) {
    for (Callback callback : callbacks) {
      if (callback instanceof AuthorizeCallback authorization) {
        authorization.setAuthorized(true);
        authorization.setAuthorizedID(authorization.getAuthenticationID());
      }
    }
  }
}
