package io.towline.network.transport;

import io.towline.config.Setting;
import io.towline.network.SecurityProtocol;
import io.towline.network.sasl.SaslMechanism;
import io.towline.network.sasl.SaslMechanisms;

/** The keys that a client's properties file has and a node's does not. */
final class ClientSecurityKeys {
  static final Setting<SecurityProtocol> SECURITY_PROTOCOL =
      Setting.defineString("security.protocol", "PLAINTEXT", "The listener's security protocol.")
          .map(SecurityProtocol::parse);
  static final Setting<SaslMechanism> SASL_MECHANISM =
      Setting.defineString("sasl.mechanism", "GSSAPI", "The SASL mechanism.")
          .map(SaslMechanisms::parse);

  private ClientSecurityKeys() {}
}
