package io.towline.raft.driver;

import static java.util.Objects.requireNonNull;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;

/** The local disk, with a hook before every write and sync of a log segment. */
final class FaultyDisk {
  /** Blocks or throws in place of the disk. */
  @FunctionalInterface
  interface Fault {
    void inject(String methodName) throws IOException;
  }

  volatile Fault fault = _ -> {};

  final Disk disk =
      createProxy(
          Disk.class,
          (_, method, arguments) -> {
            Object result = invokeMethod(LocalDisk.INSTANCE, method, arguments);
            return result instanceof DiskFile file && arguments[0].toString().endsWith(".log")
                ? wrapFile(file)
                : result;
          });

  private DiskFile wrapFile(DiskFile file) {
    return createProxy(
        DiskFile.class,
        (_, method, arguments) -> {
          fault.inject(method.getName());
          return invokeMethod(file, method, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw requireNonNull(e.getCause());
    }
  }
}
