package io.towline.metadata.config;

/** Where an effective config value came from. */
public enum ConfigSource {
  TOPIC(1),
  DYNAMIC_BROKER(2),
  DYNAMIC_CLUSTER_DEFAULT(3),
  STATIC_FILE(4),
  DEFAULT(5),
  LOGGER(6),
  CLIENT_METRICS(7),
  GROUP(8);

  private final byte code;

  ConfigSource(int code) {
    this.code = (byte) code;
  }

  public byte code() {
    return code;
  }
}
