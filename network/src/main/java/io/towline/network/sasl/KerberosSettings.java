package io.towline.network.sasl;

import io.towline.config.Setting;
import java.util.List;

/** The keys of GSSAPI. */
public final class KerberosSettings {
  public static final Setting<String> SERVICE_NAME =
      Setting.defineString(
          "sasl.kerberos.service.name",
          null,
          "The first component of the peers' Kerberos principals. Default: the JAAS option serviceName.");
  public static final Setting<List<String>> NAME_RULES =
      Setting.defineList(
          "sasl.kerberos.principal.to.local.rules",
          "DEFAULT",
          "Rules that turn a Kerberos principal into a user name. The first that matches decides.");

  private KerberosSettings() {}
}
