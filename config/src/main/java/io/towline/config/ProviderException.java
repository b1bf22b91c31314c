package io.towline.config;

/**
 * The failure of a plug-in or a service that a setting names. An outage and a wrong setting can
 * give the same failure, so a later attempt may succeed.
 */
public final class ProviderException extends ConfigException {
  public ProviderException(String message) {
    super(message);
  }

  /** Names the file, the key and its value, followed by {@code problem}. */
  public ProviderException(Config config, Setting<?> setting, String problem) {
    super(config.describeProblem(setting, problem));
  }
}
