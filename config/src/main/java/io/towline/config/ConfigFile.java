package io.towline.config;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;

/** Reads a properties file as stock Kafka does, so that both derive the same values from it. */
public final class ConfigFile {
  /** The UTF-8 byte order mark, as ISO 8859-1 decodes it. */
  private static final Pattern BYTE_ORDER_MARK = Pattern.compile("\\A\u00ef\u00bb\u00bf");

  private static final Pattern PRINTABLE_ASCII = Pattern.compile("[!-~]*");

  /** Older names that stock reads if the current key is absent. */
  private static final Map<String, String> KEYS_BY_ALIAS =
      Map.of("broker.id", "node.id", "delegation.token.master.key", "delegation.token.secret.key");

  private ConfigFile() {}

  /** Reads {@code file} and resolves its config provider references. */
  public static Config load(Path file) {
    Map<String, String> values = readProperties(file);
    KEYS_BY_ALIAS.forEach((alias, key) -> {
      if (values.containsKey(alias) && !values.containsKey(key)) {
        values.put(key, values.remove(alias));
      }
    });
    return ConfigProviders.resolveReferences(new Config(file.toString(), values));
  }

  static Map<String, String> readProperties(Path file) {
    var properties = new Properties();
    try {
      String text = Files.readString(file, StandardCharsets.ISO_8859_1);
      properties.load(new StringReader(BYTE_ORDER_MARK.matcher(text).replaceFirst("")));
    } catch (NoSuchFileException _) {
      throw new ConfigException(file + ": no such file");
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigException("%s: cannot read the file: %s".formatted(file, e));
    }
    var values = new HashMap<String, String>();
    for (String key : properties.stringPropertyNames()) {
      if (!PRINTABLE_ASCII.matcher(key).matches()) {
        throw new ConfigException(
            "%s: the key %s has a character outside printable ASCII (shown as ?). Retype it, and save the file as UTF-8, not UTF-16."
                .formatted(file, key.replaceAll("[^!-~]", "?")));
      }
      values.put(key, properties.getProperty(key).strip());
    }
    return values;
  }
}
