package io.towline.metadata;

import java.util.List;

/**
 * Something that has dynamic configs. The broker resource with an empty name is the cluster
 * default.
 */
public record ConfigResource(byte type, String name) {
  public static final byte TOPIC = 2;
  public static final byte BROKER = 4;
  public static final byte BROKER_LOGGER = 8;
  public static final byte CLIENT_METRICS = 16;
  public static final byte GROUP = 32;
  public static final List<Byte> TYPES =
      List.of(TOPIC, BROKER, BROKER_LOGGER, CLIENT_METRICS, GROUP);
  public static final ConfigResource CLUSTER_DEFAULT = new ConfigResource(BROKER, "");

  public static ConfigResource ofTopic(String topicName) {
    return new ConfigResource(TOPIC, topicName);
  }

  public static ConfigResource ofBroker(int nodeId) {
    return new ConfigResource(BROKER, Integer.toString(nodeId));
  }
}
