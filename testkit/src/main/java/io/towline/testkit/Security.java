package io.towline.testkit;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Settings for a cluster whose listeners all require a client certificate and SASL PLAIN over TLS,
 * and whose authorizer denies whatever no ACL allows.
 */
public final class Security {
  /** The super user, which the nodes authenticate as. */
  public static final String NODE_USER = "node";

  /** A user who has no ACL until a test creates one. */
  public static final String APPLICATION_USER = "application";

  private static final String PASSWORD = "test-password";

  private final SelfSignedKeyStore keyStore;

  /** Generates one self-signed certificate, which every party presents and trusts. */
  Security(Path directory) {
    keyStore = new SelfSignedKeyStore(directory);
    keyStore.generateFile();
  }

  Map<String, String> buildNodeProperties() {
    var properties = keyStore.buildProperties();
    for (String listener : List.of("controller", "broker")) {
      String prefix = "listener.name." + listener + ".";
      properties.put(prefix + "ssl.client.auth", "required");
      properties.put(
          prefix + "plain.sasl.jaas.config",
          formatLogin(NODE_USER)
              + " user_%s=\"%s\" user_%s=\"%s\";"
                  .formatted(NODE_USER, PASSWORD, APPLICATION_USER, PASSWORD));
    }
    properties.put("listener.security.protocol.map", "CONTROLLER:SASL_SSL,BROKER:SASL_SSL");
    properties.put("sasl.enabled.mechanisms", "PLAIN");
    properties.put("sasl.mechanism.controller.protocol", "PLAIN");
    properties.put("sasl.mechanism.inter.broker.protocol", "PLAIN");
    properties.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    properties.put("super.users", "User:" + NODE_USER);
    return properties;
  }

  Map<String, String> buildClientProperties(String user) {
    var properties = keyStore.buildProperties();
    properties.put("security.protocol", "SASL_SSL");
    properties.put("sasl.mechanism", "PLAIN");
    properties.put("sasl.jaas.config", formatLogin(user) + ";");
    return properties;
  }

  private static String formatLogin(String user) {
    return "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"%s\""
        .formatted(user, PASSWORD);
  }
}
