package io.towline.plugins;

import io.towline.config.Config;
import io.towline.config.PluginRuntime;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginExecutor;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.Configurable;

/** Creates the instances of operators' classes. Call it on a thread of a {@link PluginExecutor}. */
public final class PluginClasses {
  private PluginClasses() {}

  /**
   * Returns the class {@code className}, which {@code setting} names.
   *
   * @throws ConfigException with the key and the cause, if it is not a loadable {@code type}
   */
  public static <T> Class<? extends T> loadClass(
      Config config, Setting<?> setting, String className, Class<T> type) {
    try {
      Class<?> loaded =
          Class.forName(className, /* initialize= */ false, PluginRuntime.getClassLoader());
      if (!type.isAssignableFrom(loaded)) {
        throw config.createError(
            setting, "%s does not implement %s".formatted(className, type.getName()));
      }
      var _ = loaded.getDeclaredConstructor();
      return loaded.asSubclass(type);
    } catch (ReflectiveOperationException | LinkageError e) {
      throw config.createError(
          setting,
          "cannot load the class: %s. Add its JAR files to CLASSPATH."
              .formatted(PluginExecutor.describeFailure(e)));
    }
  }

  /** Returns an unconfigured instance of the class that {@code setting} names. */
  public static <T> T createInstance(Config config, Setting<String> setting, Class<T> type)
      throws ReflectiveOperationException {
    return loadClass(config, setting, config.get(setting), type)
        .getDeclaredConstructor()
        .newInstance();
  }

  /**
   * Returns an instance of the class that {@code setting} names, configured with the node's keys.
   */
  public static <T extends Configurable> T createConfigured(
      Config config, Setting<String> setting, Class<T> type) throws ReflectiveOperationException {
    T plugin = createInstance(config, setting, type);
    plugin.configure(copyProperties(config));
    return plugin;
  }

  /** Returns the keys that stock passes to {@code configure}: all of the file, as text. */
  public static Map<String, Object> copyProperties(Config config) {
    var properties = new HashMap<String, Object>(config.values());
    // Stock sets each of these two keys from the other.
    if (properties.containsKey("node.id")) {
      properties.putIfAbsent("broker.id", properties.get("node.id"));
    }
    return properties;
  }
}
