package io.towline.network.sasl;

import io.towline.config.Setting;
import java.util.List;

/** The SASL keys. */
public final class SaslSettings {
  public static final Setting<List<SaslMechanism>> ENABLED_MECHANISMS =
      Setting.defineList(
              "sasl.enabled.mechanisms",
              "GSSAPI",
              "The mechanisms of SASL listeners, from PLAIN, SCRAM-SHA-256 and SCRAM-SHA-512. A SASL listener needs this key.")
          .map(names -> names.stream().map(SaslMechanisms::parse).toList());
  public static final Setting<SaslMechanism> CONTROLLER_MECHANISM =
      Setting.defineString(
              "sasl.mechanism.controller.protocol",
              "GSSAPI",
              "The mechanism for connections to controllers. A SASL controller listener needs this key.")
          .map(SaslMechanisms::parse);
  public static final Setting<SaslMechanism> INTER_BROKER_MECHANISM =
      Setting.defineString(
              "sasl.mechanism.inter.broker.protocol",
              "GSSAPI",
              "The mechanism for connections to brokers. A SASL inter-broker listener needs this key.")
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

  private SaslSettings() {}
}
