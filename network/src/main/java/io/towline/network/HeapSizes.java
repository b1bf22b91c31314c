package io.towline.network;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap use of a message or a part of one, which consists of records, collections,
 * strings and arrays of numbers. An object counts once for each reference to it.
 */
public final class HeapSizes {
  private static final int HEADER_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;

  /** A string or a collection without its elements, or an object of another class. */
  private static final int OBJECT_BYTES = 40;

  private record Layout(int shallowBytes, List<MethodHandle> referenceGetters) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return createLayout(type);
        }
      };

  private final long maxBytes;
  private long sizeBytes;

  private HeapSizes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** It stops above {@code maxBytes}, since a message can repeat one large part many times. */
  public static long estimateBytes(Object value, long maxBytes) {
    var sizes = new HeapSizes(maxBytes);
    sizes.addValue(value);
    return sizes.sizeBytes;
  }

  private void addValue(@Nullable Object value) {
    switch (value) {
      case null -> {}
      case String text -> sizeBytes += text.isEmpty() ? 0 : OBJECT_BYTES + text.length();
      case Record fields -> addRecord(fields);
      case byte[] bytes -> sizeBytes += HEADER_BYTES + bytes.length;
      case int[] numbers -> sizeBytes += HEADER_BYTES + (long) Integer.BYTES * numbers.length;
      case long[] numbers -> sizeBytes += HEADER_BYTES + (long) Long.BYTES * numbers.length;
      case Collection<?> elements -> addElements(elements);
      default -> sizeBytes += OBJECT_BYTES;
    }
  }

  private void addElements(Collection<?> elements) {
    sizeBytes += elements.isEmpty() ? 0 : OBJECT_BYTES + (long) REFERENCE_BYTES * elements.size();
    for (Object element : elements) {
      if (sizeBytes > maxBytes) {
        return;
      }
      addValue(element);
    }
  }

  private void addRecord(Record fields) {
    Layout layout = LAYOUTS.get(fields.getClass());
    sizeBytes += layout.shallowBytes;
    for (MethodHandle getter : layout.referenceGetters) {
      addValue(readField(getter, fields));
    }
  }

  private static @Nullable Object readField(MethodHandle getter, Record fields) {
    try {
      return (Object) getter.invokeExact(fields);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot read a field of " + fields.getClass(), e);
    }
  }

  private static Layout createLayout(Class<?> type) {
    int shallowBytes = HEADER_BYTES;
    var getters = new ArrayList<MethodHandle>();
    for (RecordComponent component : type.getRecordComponents()) {
      Class<?> fieldType = component.getType();
      shallowBytes +=
          fieldType == long.class || fieldType == double.class ? Long.BYTES : REFERENCE_BYTES;
      if (!fieldType.isPrimitive()) {
        getters.add(createGetter(component.getAccessor()));
      }
    }
    return new Layout(shallowBytes, List.copyOf(getters));
  }

  private static MethodHandle createGetter(Method accessor) {
    accessor.setAccessible(true);
    try {
      return MethodHandles.lookup()
          .unreflect(accessor)
          .asType(MethodType.methodType(Object.class, Record.class));
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot access " + accessor, e);
    }
  }
}
