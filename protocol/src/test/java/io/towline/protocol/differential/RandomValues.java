package io.towline.protocol.differential;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Field;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Generates schema records and stock messages, each from its own side's declarations. */
final class RandomValues {
  private static final int UNKNOWN_TAG = 1000;
  private static final int[] CODE_POINTS = "aZ0-é語😀".codePoints().toArray();

  private final Random random;
  private final short version;
  private final boolean addsUnknownTags;

  RandomValues(long seed, short version, boolean addsUnknownTags) {
    this.random = new Random(seed);
    this.version = version;
    this.addsUnknownTags = addsUnknownTags;
  }

  /** Returns a record with a value in every field, including those that the version lacks. */
  Object generateRecord(Class<?> type) throws ReflectiveOperationException {
    var types = new ArrayList<Class<?>>();
    var values = new ArrayList<Object>();
    for (RecordComponent component : type.getRecordComponents()) {
      var field = component.getAnnotation(io.towline.protocol.Field.class);
      boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      types.add(component.getType());
      values.add(
          generateField(component.getGenericType(), nullable, field != null && field.uint16()));
    }
    return type.getDeclaredConstructor(types.toArray(Class<?>[]::new))
        .newInstance(values.toArray());
  }

  /** Returns a stock message in which most fields that the version has are set. */
  Message generateStockMessage(Class<?> type) throws ReflectiveOperationException {
    var message = (Message) type.getConstructor().newInstance();
    Schema schema = ((Schema[]) type.getField("SCHEMAS").get(null))[version];
    var wireFields = new ArrayList<Field>();
    for (BoundField bound : schema.fields()) {
      if (bound.def.type instanceof TaggedFields tagged) {
        wireFields.addAll(new TreeMap<>(tagged.fields()).values());
        if (addsUnknownTags) {
          message.unknownTaggedFields().add(new RawTaggedField(UNKNOWN_TAG, generateBytes()));
        }
      } else {
        wireFields.add(bound.def);
      }
    }
    for (Field wireField : wireFields) {
      var field =
          ValueComparison.getStockFields(type).get(ValueComparison.normalizeName(wireField.name));
      // Stock defaults a records field to null even where it cannot write null.
      if (random.nextInt(5) > 0 || field.getType() == BaseRecords.class) {
        boolean uint16 = wireField.type.toString().equals("UINT16");
        field.set(
            message, generateField(field.getGenericType(), wireField.type.isNullable(), uint16));
      }
    }
    return message;
  }

  private Object generateField(Type type, boolean nullable, boolean uint16)
      throws ReflectiveOperationException {
    if (nullable && random.nextInt(4) == 0) {
      return null;
    }
    return uint16 ? (Object) random.nextInt(1 << Short.SIZE) : generateValue(type);
  }

  private Object generateValue(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType list) {
      return generateElements(list);
    }
    var raw = (Class<?>) type;
    if (Collection.class.isAssignableFrom(raw)) {
      List<Object> elements = generateElements((ParameterizedType) raw.getGenericSuperclass());
      Object collection = raw.getConstructor().newInstance();
      Collection.class.getMethod("addAll", Collection.class).invoke(collection, elements);
      return collection;
    }
    if (Message.class.isAssignableFrom(raw)) {
      return generateStockMessage(raw);
    }
    if (raw == Uuid.class) {
      return new Uuid(generateLong(), generateLong());
    }
    if (raw == org.apache.kafka.common.Uuid.class) {
      return new org.apache.kafka.common.Uuid(generateLong(), generateLong());
    }
    if (raw == BaseRecords.class) {
      return MemoryRecords.readableRecords(ByteBuffer.wrap(generateBytes()));
    }
    return raw.isRecord() ? generateRecord(raw) : generateLeaf(raw.getSimpleName());
  }

  private Object generateLeaf(String typeName) {
    return switch (typeName) {
      case "boolean" -> random.nextBoolean();
      case "byte", "Byte" -> (byte) generateLong();
      case "short", "Short" -> (short) generateLong();
      case "int", "Integer" -> (int) generateLong();
      case "long", "Long" -> generateLong();
      case "double" -> random.nextGaussian();
      case "byte[]" -> generateBytes();
      case "int[]" -> random.ints(generateLength()).toArray();
      case "long[]" -> random.longs(generateLength()).toArray();
      case "ByteBuffer" -> ByteBuffer.wrap(generateBytes());
      case "Records" -> new Records.Memory(ByteBuffer.wrap(generateBytes()));
      case "String" -> {
        int[] text =
            random
                .ints(generateLength(), 0, CODE_POINTS.length)
                .map(index -> CODE_POINTS[index])
                .toArray();
        yield new String(text, 0, text.length);
      }
      default -> throw new IllegalArgumentException("Cannot generate type=" + typeName);
    };
  }

  private List<Object> generateElements(ParameterizedType collection)
      throws ReflectiveOperationException {
    var elements = new ArrayList<Object>();
    for (int count = random.nextInt(4); count > 0; count--) {
      elements.add(generateValue(collection.getActualTypeArguments()[0]));
    }
    return elements;
  }

  /** Favors the usual defaults, -1 and 0, which decide whether a tagged field is omitted. */
  private long generateLong() {
    return random.nextBoolean() ? random.nextInt(-1, 2) : random.nextLong();
  }

  /** Some lengths need a varint of two bytes. */
  private int generateLength() {
    return random.nextInt(10) == 0 ? random.nextInt(300) : random.nextInt(4);
  }

  /** Some values are large enough for the writer to keep them by reference. */
  private byte[] generateBytes() {
    byte[] bytes = new byte[random.nextInt(10) == 0 ? 5000 : generateLength()];
    random.nextBytes(bytes);
    return bytes;
  }
}
