package io.towline.systemtests.security;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatchBuilder;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Builds a message of any API, with one element in each list.
 *
 * @param name the value of every string
 * @param number the value of every number, except that a byte has the code of the type TOPIC
 */
record SampleMessages(String name, Uuid topicId, int number) {
  private static final byte TOPIC_TYPE = 2;

  /** A port is unsigned, and acks=0 gets no response. */
  private static final Set<String> POSITIVE_FIELDS = Set.of("port", "acks");

  Object createValue(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType list) {
      return List.of(createValue(list.getActualTypeArguments()[0]));
    }
    Class<?> rawType = (Class<?>) type;
    ByteBuffer batch = new RecordBatchBuilder().appendValue(0, new WireWriter()).build(0, 0);
    for (Object value : List.of(name, topicId, Records.concatenate(List.of(batch)))) {
      if (rawType.isInstance(value)) {
        return value;
      }
    }
    if (rawType.isArray()) {
      return Array.newInstance(rawType.componentType(), 1);
    }
    if (rawType.isRecord()) {
      var values = new ArrayList<Object>();
      for (RecordComponent component : rawType.getRecordComponents()) {
        boolean isPositive = POSITIVE_FIELDS.contains(component.getName());
        SampleMessages source = isPositive ? new SampleMessages(name, topicId, 1) : this;
        values.add(source.createValue(component.getGenericType()));
      }
      return rawType
          .getDeclaredConstructor(
              Stream.of(rawType.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new))
          .newInstance(values.toArray());
    }
    return switch (rawType.getSimpleName().toLowerCase(Locale.ROOT)) {
      case "boolean" -> false;
      case "byte" -> TOPIC_TYPE;
      case "short" -> (short) number;
      default -> number;
    };
  }

  /** Whether an error code of {@code message}, at any depth, is a denial. */
  static boolean hasDenial(Object message) throws ReflectiveOperationException {
    if (message instanceof List<?> items) {
      return !items.isEmpty() && hasDenial(items.getFirst());
    }
    if (message instanceof Record) {
      for (RecordComponent component : message.getClass().getRecordComponents()) {
        Object value = component.getAccessor().invoke(message);
        if (value instanceof Short code
            ? component.getName().toLowerCase(Locale.ROOT).contains("error")
                && ErrorCode.forCode(code).name().endsWith("AUTHORIZATION_FAILED")
            : hasDenial(value)) {
          return true;
        }
      }
    }
    return false;
  }
}
