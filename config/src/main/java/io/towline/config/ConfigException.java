package io.towline.config;

/**
 * A configuration error. Its message names the file, key and value, and is shown without a stack
 * trace.
 */
public final class ConfigException extends RuntimeException {
  public ConfigException(String message) {
    super(message);
  }
}
