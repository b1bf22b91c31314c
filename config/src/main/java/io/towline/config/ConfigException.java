package io.towline.config;

/**
 * A configuration error. Its message names the file, key and value, and is shown without a stack
 * trace.
 */
public sealed class ConfigException extends RuntimeException permits ProviderException {
  public ConfigException(String message) {
    super(message);
  }
}
