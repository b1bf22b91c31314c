package io.towline.systemtests.config;

import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Distribution;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The config definitions and checks of one stock release, loaded from its JAR files. */
final class StockDefinitions implements AutoCloseable {
  /**
   * One definition.
   *
   * @param validator the text of the range or of the choices
   */
  record Key(String name, Setting.Type type, String defaultText, String validator) {}

  private static final String SERVER_PACKAGE = "kafka.server.";
  private static final String RESOURCE_CLASS = "org.apache.kafka.common.config.ConfigResource";
  private static final String LOG_CONFIG_CLASS = "org.apache.kafka.storage.internals.log.LogConfig";

  private final Distribution release;
  private final URLClassLoader loader;
  private final Map<String, String> fileValues;
  private final Object dynamicConfig;
  private final Object controllerValidator;

  StockDefinitions(Distribution release, Map<String, String> fileValues, Path directory)
      throws Exception {
    this.release = release;
    this.fileValues = fileValues;
    ChildProcess.Result result = ChildProcess.run(release.createCommand("classpath"), directory);
    result.requireSuccess();
    var urls = new ArrayList<URL>();
    try (var jars =
        Files.newDirectoryStream(Path.of(result.output().lines().toList().getLast()).getParent())) {
      for (Path jar : jars) {
        urls.add(jar.toUri().toURL());
      }
    }
    loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());

    Object nodeConfig = createNodeConfig(Map.of());
    dynamicConfig = invoke(nodeConfig, "dynamicConfig");
    Object none = invoke(loader.loadClass("scala.Option"), "empty");
    if (release == Distribution.STOCK_3_9) {
      invoke(dynamicConfig, "initialize", none, none);
    } else {
      invoke(dynamicConfig, "initialize", none);
    }
    controllerValidator =
        construct(SERVER_PACKAGE + "ControllerConfigurationValidator", nodeConfig);
  }

  /** Returns the highest {@code metadata.version} that the release's brokers register. */
  short getMetadataLevel() throws Exception {
    Class<?> versions = loader.loadClass("org.apache.kafka.server.common.MetadataVersion");
    return (Short) invoke(invoke(versions, "latestProduction"), "featureLevel");
  }

  List<Key> listKeys(byte resourceType) throws Exception {
    Object keys =
        switch (resourceType) {
          case ConfigResource.TOPIC -> invoke(loader.loadClass(LOG_CONFIG_CLASS), "configKeys");
          case ConfigResource.BROKER ->
              invoke(
                  invoke(loader.loadClass(SERVER_PACKAGE + "KafkaConfig"), "configDef"),
                  "configKeys");
          case ConfigResource.GROUP ->
              release == Distribution.STOCK_3_9
                  ? Map.of()
                  : readKeys("org.apache.kafka.coordinator.group.GroupConfig");
          default -> readKeys("org.apache.kafka.server.metrics.ClientMetricsConfigs");
        };
    var definitions = new ArrayList<Key>();
    for (Object key : new TreeMap<>((Map<?, ?>) keys).values()) {
      Object defaultValue = readField(key, "defaultValue");
      definitions.add(
          new Key(
              (String) readField(key, "name"),
              Setting.Type.valueOf(readField(key, "type").toString()),
              switch (defaultValue) {
                case List<?> items ->
                    items.stream().map(Object::toString).collect(Collectors.joining(","));
                case Class<?> type -> type.getName();
                case null, default -> String.valueOf(defaultValue);
              },
              String.valueOf(readField(key, "validator"))));
    }
    return definitions;
  }

  /**
   * Returns the broker keys that supply the default of {@code topicKey}, in order of precedence.
   */
  List<String> listSynonyms(String topicKey) throws Exception {
    var synonyms =
        (Map<?, ?>)
            loader
                .loadClass("org.apache.kafka.server.config.ServerTopicConfigSynonyms")
                .getField("ALL_TOPIC_CONFIG_SYNONYMS")
                .get(null);
    var names = new ArrayList<String>();
    if (synonyms.get(topicKey) instanceof List<?> entries) {
      for (Object entry : entries) {
        names.add((String) invoke(entry, "name"));
      }
    }
    return names;
  }

  /** Returns whether a controller accepts the value for a topic, group or subscription. */
  boolean acceptsOverride(byte resourceType, String key, String value) throws Exception {
    Object resource =
        construct(
            RESOURCE_CLASS,
            invoke(loader.loadClass(RESOURCE_CLASS + "$Type"), "forId", resourceType),
            "name");
    return completesNormally(
        () -> invoke(controllerValidator, "validate", resource, Map.of(key, value), Map.of()));
  }

  /** Returns whether a broker accepts the value at run time, and can then apply it to its logs. */
  boolean acceptsDynamicValue(String key, String value, boolean isPerBroker) throws Exception {
    var properties = new Properties();
    properties.setProperty(key, value);
    return completesNormally(() -> invoke(dynamicConfig, "validate", properties, isPerBroker))
        && acceptsFileValue(key, value)
        // A running broker checks thread counts again. Only this one has no range in its
        // definition.
        && (!key.equals("num.replica.fetchers") || Integer.parseInt(value.strip()) > 0);
  }

  boolean acceptsFileValue(String key, String value) throws Exception {
    return completesNormally(() ->
        construct(
            LOG_CONFIG_CLASS, invoke(createNodeConfig(Map.of(key, value)), "extractLogConfigMap")));
  }

  @Override
  public void close() throws IOException {

    loader.close();
  }

  private Object createNodeConfig(Map<String, String> overrides) throws Exception {
    var properties = new Properties();
    fileValues.forEach(properties::setProperty);
    overrides.forEach(properties::setProperty);
    return invoke(loader.loadClass(SERVER_PACKAGE + "KafkaConfig"), "fromProps", properties, false);
  }

  private Object readKeys(String className) throws Exception {
    Field field =
        Arrays.stream(loader.loadClass(className).getDeclaredFields())
            .filter(candidate -> candidate.getType().getSimpleName().equals("ConfigDef"))
            .findFirst()
            .orElseThrow();
    field.setAccessible(true);
    return invoke(field.get(null), "configKeys");
  }

  private Object construct(String className, Object... arguments) throws Exception {
    return selectOverload(Arrays.stream(loader.loadClass(className).getConstructors()), arguments)
        .newInstance(arguments);
  }

  /** Calls an instance method, or a static one if {@code target} is a class. */
  private Object invoke(Object target, String name, Object... arguments) throws Exception {
    Class<?> type = target instanceof Class<?> targetClass ? targetClass : target.getClass();
    // Stock resolves the class names in config values with the thread's loader.
    ClassLoader previous = Thread.currentThread().getContextClassLoader();
    Thread.currentThread().setContextClassLoader(loader);
    try {
      return selectOverload(
              Arrays.stream(type.getMethods()).filter(method -> method.getName().equals(name)),
              arguments)
          .invoke(target, arguments);
    } finally {
      Thread.currentThread().setContextClassLoader(previous);
    }
  }

  private static <T extends Executable> T selectOverload(Stream<T> overloads, Object[] arguments) {
    return overloads
        .filter(overload -> {
          MethodType signature =
              MethodType.methodType(void.class, overload.getParameterTypes()).wrap();
          return signature.parameterCount() == arguments.length
              && IntStream.range(0, arguments.length)
                  .allMatch(index -> signature.parameterType(index).isInstance(arguments[index]));
        })
        .findFirst()
        .orElseThrow();
  }

  private static Object readField(Object target, String name) throws Exception {
    return target.getClass().getField(name).get(target);
  }

  private static boolean completesNormally(Callable<Object> call) throws Exception {
    try {
      call.call();
      return true;
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error) {
        throw e;
      }
      return false;
    }
  }
}
