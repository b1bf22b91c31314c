package io.towline.config;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Arrays;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;

/**
 * The class loader of the {@code plugins} module, Kafka's libraries and the operator's {@code
 * CLASSPATH}. It is created at the first call, so a node without a plug-in loads none of them.
 */
public final class PluginRuntime extends URLClassLoader {
  /**
   * Towline's own interfaces and logging are shared. A plug-in's other libraries take precedence.
   */
  private static final List<String> SHARED_PREFIXES =
      List.of(
          "java.",
          "javax.",
          "org.slf4j.",
          "io.towline.",
          "org.xml.",
          "org.w3c.",
          "net.jpountz.",
          "org.xerial.snappy.",
          "com.github.luben.zstd.");

  static {
    registerAsParallelCapable();
  }

  private static final class Holder {
    static final PluginRuntime INSTANCE = new PluginRuntime(listEntries());
  }

  private final List<String> sharedPrefixes;

  PluginRuntime(List<String> entries) {
    this(entries, PluginRuntime.class.getClassLoader(), SHARED_PREFIXES);
  }

  private PluginRuntime(List<String> entries, ClassLoader parent, List<String> sharedPrefixes) {
    super(
        "plugins",
        entries.stream().flatMap(PluginRuntime::expandEntry).toArray(URL[]::new),
        parent);
    this.sharedPrefixes = sharedPrefixes;
  }

  public static ClassLoader getClassLoader() {
    return Holder.INSTANCE;
  }

  /**
   * Returns a loader for a plug-in with its own {@code classPath}, whose libraries replace the
   * runtime's, apart from Kafka's.
   */
  public static ClassLoader createChildLoader(String classPath) {
    return new PluginRuntime(
        Stream.of(classPath.split(":", -1)).filter(entry -> !entry.isEmpty()).toList(),
        getClassLoader(),
        Stream.concat(
                SHARED_PREFIXES.stream(),
                Stream.of("org.apache.kafka.common.", "org.apache.kafka.server."))
            .toList());
  }

  /**
   * Returns a new instance of the {@code plugins} module's implementation of {@code adapterType},
   * which that module lists in {@code META-INF/services}.
   */
  public static <T> T loadAdapter(Class<T> adapterType) {
    return ServiceLoader.load(adapterType, getClassLoader())
        .findFirst()
        .orElseThrow(() ->
            new ConfigException(
                "Cannot load plug-ins: lib/plugin-runtime of the installation has no "
                    + adapterType.getSimpleName()));
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolves) throws ClassNotFoundException {
    if (sharedPrefixes.stream().noneMatch(name::startsWith)) {
      synchronized (getClassLoadingLock(name)) {
        try {
          Class<?> loaded = findLoadedClass(name);
          return loaded != null ? loaded : findClass(name);
        } catch (ClassNotFoundException _) {
          // It may be a class of the JDK or of the server's libraries.
        }
      }
    }
    return super.loadClass(name, resolves);
  }

  /**
   * The runtime comes first, since CLASSPATH may include the libraries of another Kafka release.
   */
  private static List<String> listEntries() {
    String home = System.getProperty("towline.home");
    if (home == null) {
      return List.of();
    }
    String classPath =
        home + "/lib/plugin-runtime/*:" + requireNonNullElse(System.getenv("CLASSPATH"), "");
    return Stream.of(classPath.split(":", -1)).filter(entry -> !entry.isEmpty()).toList();
  }

  /** As for the {@code java} command, a final {@code *} stands for the JAR files of a directory. */
  private static Stream<URL> expandEntry(String entry) {
    var file = new File(entry);
    if (!file.getName().equals("*")) {
      return Stream.of(toUrl(file));
    }
    File[] jars =
        requireNonNull(file.getAbsoluteFile().getParentFile())
            .listFiles((_, name) -> name.endsWith(".jar") || name.endsWith(".JAR"));
    return jars == null ? Stream.empty() : Arrays.stream(jars).sorted().map(PluginRuntime::toUrl);
  }

  private static URL toUrl(File file) {
    try {
      return file.toURI().toURL();
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
