package io.towline.systemtests;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.platform.commons.support.ReflectionSupport;

/** Prints messages for a comparison with stock's. Lists are sorted, since stock uses hash order. */
public class MessageText {
  private final Function<Uuid, String> idPrinter;
  private final Set<String> omittedFields;

  public MessageText(Function<Uuid, String> idPrinter, Set<String> omittedFields) {
    this.idPrinter = idPrinter;
    this.omittedFields = omittedFields;
  }

  public final List<String> printEach(List<?> values) {
    return values.stream().map(this::print).sorted().toList();
  }

  public String print(@Nullable Object value) {
    return switch (value) {
      case Uuid id -> idPrinter.apply(id);
      case Records records ->
          Integer.toHexString(records.toBuffer().hashCode()) + "/" + records.sizeBytes();
      case int[] numbers -> Arrays.toString(numbers);
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case List<?> list -> printEach(list).toString();
      case Record record -> printRecord(record);
      case null, default -> String.valueOf(value);
    };
  }

  protected String printField(Record record, String name, @Nullable Object value) {
    return print(value);
  }

  private String printRecord(Record record) {
    return Arrays.stream(record.getClass().getRecordComponents())
        .filter(field -> !omittedFields.contains(field.getName()))
        .map(field ->
            field.getName() + "=" + printField(record, field.getName(), readField(record, field)))
        .collect(Collectors.joining(", ", record.getClass().getSimpleName() + "(", ")"));
  }

  protected static @Nullable Object readField(Record record, RecordComponent field) {
    return ReflectionSupport.invokeMethod(field.getAccessor(), record);
  }
}
