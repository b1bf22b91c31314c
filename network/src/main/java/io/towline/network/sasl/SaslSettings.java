package io.towline.network.sasl;

import io.towline.config.Setting;
import java.util.List;

/** The SASL keys. */
public final class SaslSettings {
  public static final Setting<List<SaslMechanism>> ENABLED_MECHANISMS =
      Setting.defineList(
              "sasl.enabled.mechanisms",
              "GSSAPI",
              "The mechanisms of SASL listeners, from PLAIN, SCRAM-SHA-256, SCRAM-SHA-512, OAUTHBEARER and GSSAPI.")
          .map(names -> names.stream().map(SaslMechanisms::parse).toList());
  public static final Setting<SaslMechanism> CONTROLLER_MECHANISM =
      Setting.defineString(
              "sasl.mechanism.controller.protocol",
              "GSSAPI",
              "The mechanism for connections to controllers.")
          .map(SaslMechanisms::parse);
  public static final Setting<SaslMechanism> INTER_BROKER_MECHANISM =
      Setting.defineString(
              "sasl.mechanism.inter.broker.protocol",
              "GSSAPI",
              "The mechanism for connections to brokers.")
          .map(SaslMechanisms::parse);
  public static final Setting<String> JAAS_CONFIG =
      Setting.definePassword(
          "sasl.jaas.config",
          "The login module and its options, under the prefix listener.name.NAME.MECHANISM. Default: section KafkaServer of the JAAS file.");
  public static final Setting<Long> MAX_REAUTH_MS =
      Setting.defineLong(
              "connections.max.reauth.ms",
              0L,
              Long.MIN_VALUE,
              "The time after which a SASL connection must authenticate again; 0 for never.")
          .map(durationMs -> Math.max(durationMs, 0));
  public static final Setting<Integer> MAX_RECEIVE_BYTES =
      Setting.defineClampedInt(
          "sasl.server.max.receive.size",
          512 << 10,
          1,
          "The size of the largest request before authentication.");
  public static final Setting<Integer> FAILURE_DELAY_MS =
      Setting.defineInt(
          "connection.failed.authentication.delay.ms",
          100,
          0,
          "The delay before a failed authentication is answered and its connection closed.");

  public static final Setting<String> SERVER_HANDLER_CLASS =
      Setting.defineClass(
          "sasl.server.callback.handler.class",
          "The AuthenticateCallbackHandler that verifies clients, under the prefix listener.name.NAME.MECHANISM.");
  public static final Setting<String> LOGIN_HANDLER_CLASS =
      Setting.defineClass(
          "sasl.login.callback.handler.class",
          "The AuthenticateCallbackHandler that obtains this node's credentials, under the prefix listener.name.NAME.MECHANISM.");
  public static final Setting<String> LOGIN_CLASS =
      Setting.defineClass(
          "sasl.login.class", "The Login class, under the prefix listener.name.NAME.MECHANISM.");
  public static final Setting<String> CLIENT_HANDLER_CLASS =
      Setting.defineClass(
          "sasl.client.callback.handler.class",
          "The AuthenticateCallbackHandler of outbound connections.");
  public static final Setting<String> PRINCIPAL_BUILDER_CLASS =
      Setting.defineClass(
          "principal.builder.class",
          "A KafkaPrincipalBuilder that derives each connection's principal.");

  private SaslSettings() {}
}
