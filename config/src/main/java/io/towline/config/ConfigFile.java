package io.towline.config;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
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

  private static final Pattern PRINTABLE_ASCII = Pattern.compile("[!-~]*");

  /** Older names that stock reads if the current key is absent. */
  private static final Map<String, String> KEYS_BY_ALIAS =
      Map.of("broker.id", "node.id", "delegation.token.master.key", "delegation.token.secret.key");

  private ConfigFile() {}

  /** Reads {@code file} and resolves its config provider references. */
  public static Config load(Path file) {
    return load(file, Map.of());
  }

  /** Reads {@code file}, applies {@code overrides}, and resolves the references of both. */
  public static Config load(Path file, Map<String, String> overrides) {
    Map<String, String> values = replaceAliases(readSettings(file));
    values.putAll(replaceAliases(overrides));
    return ConfigProviders.resolveReferences(new Config(file.toString(), values));
  }

  /** Reads {@code file} in {@code charset}, without a UTF-8 byte order mark. */
  static Properties readProperties(Path file, Charset charset) {
    var properties = new Properties();
    try {
      String text = Files.readString(file, charset);
      String mark = new String("\ufeff".getBytes(StandardCharsets.UTF_8), charset);
      properties.load(
          new StringReader(text.startsWith(mark) ? text.substring(mark.length()) : text));
    } catch (NoSuchFileException _) {
      throw new ConfigException(file + ": no such file");
    } catch (CharacterCodingException _) {
      throw new ConfigException("%s: the file is not valid %s".formatted(file, charset));
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigException("%s: cannot read the file: %s".formatted(file, e));
    }
    return properties;
  }

  private static Map<String, String> readSettings(Path file) {
    Properties properties = readProperties(file, StandardCharsets.ISO_8859_1);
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

  private static Map<String, String> replaceAliases(Map<String, String> source) {
    var values = new HashMap<>(source);
    KEYS_BY_ALIAS.forEach((alias, key) -> {
      if (values.containsKey(alias) && !values.containsKey(key)) {
        values.put(key, values.remove(alias));
      }
    });
    return values;
  }
}
