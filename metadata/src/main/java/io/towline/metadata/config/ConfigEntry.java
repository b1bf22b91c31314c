package io.towline.metadata.config;

import io.towline.config.Setting;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effective value of one key.
 *
 * @param candidates every source that sets the key or a synonym, in order of precedence
 */
public record ConfigEntry(
    Setting<?> setting, @Nullable String value, ConfigSource source, List<Candidate> candidates) {
  /** One value as it is configured, before any unit conversion. */
  public record Candidate(String name, String value, ConfigSource source) {}

  public String name() {
    return setting.name();
  }
}
