package io.towline.protocol.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.OffsetCommitRequest;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Compares a schema record with a stock message, field by field. */
final class ValueComparison {
  private static final Set<String> BOOKKEEPING_FIELDS =
      Set.of("_unknownTaggedFields", "next", "prev");

  private ValueComparison() {}

  static String normalizeName(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }

  /** Returns the message fields of a stock class by normalized name, in declaration order. */
  static Map<String, Field> getStockFields(Class<?> type) {
    var fields = new LinkedHashMap<String, Field>();
    for (Field field : type.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())
          && !BOOKKEEPING_FIELDS.contains(field.getName())) {
        field.setAccessible(true);
        fields.put(normalizeName(field.getName()), field);
      }
    }
    return fields;
  }

  static String formatHex(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return HexFormat.of().formatHex(bytes);
  }

  static void assertEqualValues(String path, Object actual, Object stock)
      throws ReflectiveOperationException {
    if (actual instanceof Record record && stock instanceof Message message) {
      assertEqualFields(path, record, message);
    } else if (actual instanceof byte[] bytes && stock instanceof List<?> stockBytes) {
      // An array of int8 has the encoding of bytes.
      assertEqualValues(
          path,
          IntStream.range(0, bytes.length).mapToObj(index -> bytes[index]).toList(),
          stockBytes);
    } else if (actual instanceof List<?> list && stock instanceof Collection<?> stockElements) {
      assertThat(list).as(path).hasSameSizeAs(stockElements);
      int index = 0;
      for (Object stockElement : stockElements) {
        assertEqualValues(path + "[" + index + "]", list.get(index++), stockElement);
      }
    } else {
      assertThat(normalizeLeaf(actual)).as(path).isEqualTo(normalizeLeaf(stock));
    }
  }

  /** Fields correspond by name; those with names of their own correspond in order. */
  private static void assertEqualFields(String path, Record record, Message message)
      throws ReflectiveOperationException {
    Map<String, Field> stockFields = getStockFields(message.getClass());
    RecordComponent[] components = record.getClass().getRecordComponents();
    var unmatchedFields = new LinkedHashMap<>(stockFields);
    Stream.of(components)
        .forEach(component -> unmatchedFields.remove(normalizeName(component.getName())));
    for (RecordComponent component : components) {
      String fieldPath = path + "." + component.getName();
      if (record instanceof OffsetCommitRequest.Partition partition
          && component.getName().equals("commitTimestamp")) {
        // Only version 1 has this field, and stock has removed both.
        assertThat(partition.commitTimestamp()).as(fieldPath).isEqualTo(-1);
        continue;
      }
      Field field = stockFields.get(normalizeName(component.getName()));
      if (field == null) {
        assertThat(unmatchedFields).as("stock counterpart of " + fieldPath).isNotEmpty();
        field = unmatchedFields.pollFirstEntry().getValue();
      }
      assertEqualValues(fieldPath, component.getAccessor().invoke(record), field.get(message));
    }
  }

  private static Object normalizeLeaf(Object value) {
    return switch (value) {
      case null -> null;
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case ByteBuffer buffer -> formatHex(buffer);
      case Records records -> formatHex(records.toBuffer());
      case MemoryRecords records -> formatHex(records.buffer());
      case int[] values -> IntStream.of(values).boxed().toList();
      case long[] values -> LongStream.of(values).boxed().toList();
      case Uuid _, org.apache.kafka.common.Uuid _ -> value.toString();
      default -> value;
    };
  }
}
