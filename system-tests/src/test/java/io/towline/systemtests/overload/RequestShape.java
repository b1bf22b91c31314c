package io.towline.systemtests.overload;

import io.towline.protocol.Api;
import io.towline.protocol.Field;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.Compression;
import io.towline.testkit.overload.HeavyRequests;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Requests of one API in which one list or array is long, derived from the schema alone.
 *
 * @param path the fields from the request to the long one; empty for a request that has none
 * @param isDistinct whether the elements differ, or all name one existing resource
 */
record RequestShape(Api<?, ?> api, int version, List<RecordComponent> path, boolean isDistinct) {
  /** The name of a topic and of a group that exist. */
  static final String RESOURCE_NAME = "subject";

  private static final Records RECORDS =
      new Records.Memory(HeavyRequests.createBatch(Compression.GZIP, 100));

  /** As a resource type of configs and of ACLs, this denotes a topic. */
  private static final byte TYPE_CODE = 2;

  /** Returns two shapes for each list or array of {@code api}, in the last version that has it. */
  static List<RequestShape> listShapes(Api<?, ?> api, int maxVersion) {
    var shapes = new ArrayList<RequestShape>();
    for (List<RecordComponent> path : listPaths(api.requestCodec().type()).toList()) {
      int version = maxVersion;
      for (RecordComponent component : path) {
        Field field = component.getAnnotation(Field.class);
        version = field == null ? version : Math.min(version, field.until());
      }
      if (version >= api.minVersion()) {
        shapes.add(new RequestShape(api, version, path, false));
        shapes.add(new RequestShape(api, version, path, true));
      }
    }
    return shapes.isEmpty() ? List.of(new RequestShape(api, maxVersion, List.of(), false)) : shapes;
  }

  /** Returns a frame whose long field has {@code elementCount} elements. */
  byte[] encodeFrame(int elementCount, Uuid topicId) {
    Object request =
        new Generator(elementCount, topicId, isDistinct)
            .compileRecord(api.requestCodec().type(), path)
            .apply(0);
    return HeavyRequests.encodeFrame((Request<?>) request, version);
  }

  @Override
  public String toString() {
    return "%s v%d with %s %s"
        .formatted(
            api.key(),
            version,
            isDistinct ? "distinct" : "repeated",
            path.stream().map(RecordComponent::getName).collect(Collectors.joining(".")));
  }

  private static Stream<List<RecordComponent>> listPaths(Class<?> type) {
    if (!type.isRecord() || type == Uuid.class) {
      return Stream.empty();
    }
    return Arrays.stream(type.getRecordComponents())
        .flatMap(component -> {
          boolean isSequence = component.getType() == List.class || component.getType().isArray();
          return Stream.concat(
              isSequence ? Stream.of(List.of(component)) : Stream.empty(),
              listPaths(getElementType(component))
                  .map(rest -> Stream.concat(Stream.of(component), rest.stream()).toList()));
        });
  }

  private static Class<?> getElementType(RecordComponent component) {
    return component.getGenericType() instanceof ParameterizedType list
        ? (Class<?>) list.getActualTypeArguments()[0]
        : component.getType();
  }

  /** Compiles functions from an element's index to its value, so that reflection runs once. */
  private record Generator(int elementCount, Uuid topicId, boolean isDistinct) {
    IntFunction<Object> compileRecord(Class<?> type, List<RecordComponent> path) {
      List<IntFunction<Object>> fields =
          Arrays.stream(type.getRecordComponents())
              .map(component -> compileField(component, path))
              .toList();
      Constructor<?> constructor =
          Arrays.stream(type.getConstructors())
              .filter(candidate -> candidate.getParameterCount() == fields.size())
              .findFirst()
              .orElseThrow();
      return index -> {
        var arguments = new Object[fields.size()];
        Arrays.setAll(arguments, fieldIndex -> fields.get(fieldIndex).apply(index));
        try {
          return constructor.newInstance(arguments);
        } catch (ReflectiveOperationException e) {
          throw new LinkageError("Cannot create " + type, e);
        }
      };
    }

    private IntFunction<Object> compileField(
        RecordComponent component, List<RecordComponent> path) {
      boolean isOnPath = !path.isEmpty() && path.getFirst().getName().equals(component.getName());
      boolean isLong = isOnPath && path.size() == 1;
      int count = isLong ? elementCount : 1;
      Field field = component.getAnnotation(Field.class);
      String defaultValue = field == null || isOnPath ? "" : field.defaultValue();
      if (defaultValue.equals("null")) {
        return _ -> null;
      } else if (field != null && field.uint16()) {
        return index -> index & 0xffff;
      } else if (component.getType() == byte[].class) {
        return _ -> new byte[count];
      } else if (component.getType() == int[].class) {
        return _ -> isLong && isDistinct ? IntStream.range(0, count).toArray() : new int[count];
      } else if (component.getType() == long[].class) {
        return _ ->
            isLong && isDistinct
                ? IntStream.range(0, count).asLongStream().toArray()
                : new long[count];
      }
      IntFunction<Object> element =
          compileValue(
              getElementType(component),
              defaultValue,
              isOnPath ? path.subList(1, path.size()) : List.of());
      if (component.getType() != List.class) {
        return element;
      } else if (!isLong) {
        return index -> List.of(element.apply(index));
      }
      return _ ->
          isDistinct
              ? IntStream.range(0, count).mapToObj(element).toList()
              : Collections.nCopies(count, element.apply(0));
    }

    private IntFunction<Object> compileValue(
        Class<?> type, String defaultValue, List<RecordComponent> path) {
      IntFunction<Long> number =
          index -> defaultValue.isEmpty() ? index : Long.parseLong(defaultValue);
      return switch (type.getSimpleName()) {
        case "boolean" -> _ -> !defaultValue.equals("false");
        case "byte", "Byte" -> _ -> TYPE_CODE;
        case "short", "Short" -> _ -> (short) 1;
        case "int", "Integer" -> index -> number.apply(index).intValue();
        case "long", "Long" -> number::apply;
        case "double" -> index -> (double) index;
        case "String" -> index -> index == 0 ? RESOURCE_NAME : RESOURCE_NAME + index;
        case "Uuid" -> index -> new Uuid(topicId.high(), topicId.low() + index);
        case "Records" -> _ -> RECORDS;
        default -> compileRecord(type, path);
      };
    }
  }
}
