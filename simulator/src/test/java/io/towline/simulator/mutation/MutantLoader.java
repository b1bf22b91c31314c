package io.towline.simulator.mutation;

import io.towline.testkit.Mutation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Loads a private copy of the upper modules in which some classes are mutated. */
final class MutantLoader extends ClassLoader {
  private static final Pattern COPIED_CLASS =
      Pattern.compile(
          "io\\.towline\\.(storage|raft|node|controller|coordinator|broker|simulator)\\..*");

  private final Path classDirectory;

  private MutantLoader(Path classDirectory) {
    super(MutantLoader.class.getClassLoader());
    this.classDirectory = classDirectory;
  }

  /**
   * Compiles the mutated sources in {@code directory}, and returns {@code task} run against them.
   */
  static <T> T runMutated(
      Path directory, List<Mutation> mutations, Class<? extends Supplier<T>> task)
      throws IOException, ReflectiveOperationException {
    Mutation.compileClasses(directory, mutations);
    @SuppressWarnings("unchecked") // The copy of the task has the same supertypes.
    var supplier =
        (Supplier<T>)
            new MutantLoader(directory).loadClass(task.getName()).getConstructor().newInstance();
    return supplier.get();
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!COPIED_CLASS.matcher(name).matches()) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String resource = name.replace('.', '/') + ".class";
    Path mutated = classDirectory.resolve(resource);
    try (InputStream input =
        Files.exists(mutated)
            ? Files.newInputStream(mutated)
            : getParent().getResourceAsStream(resource)) {
      byte[] bytes = input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}
