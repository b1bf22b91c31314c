package io.towline.protocol.extension.balance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.StringJoiner;

/**
 * Encodes records as ASCII tokens that spaces separate. A record is its components in parentheses,
 * and a list or a map is its elements in parentheses. A reader skips components that a later
 * release has appended, so names and order are part of the format.
 */
public final class RecordText {
  private static final String OPEN = "(";
  private static final String CLOSE = ")";

  private final Iterator<String> tokens;
  private String token = "";

  private RecordText(String text) {
    tokens = Arrays.asList(text.split(" ", -1)).iterator();
  }

  public static String encode(Record value) {
    var output = new StringJoiner(" ");
    appendValue(output, value);
    return output.toString();
  }

  /** Throws {@link IllegalArgumentException} if {@code text} is not a {@code type}. */
  public static <T> T decode(String text, Class<T> type) {
    try {
      var reader = new RecordText(text);
      reader.advance();
      return type.cast(reader.readValue(type));
    } catch (NoSuchElementException | ReflectiveOperationException e) {
      throw new IllegalArgumentException("The text is not a complete " + type.getSimpleName(), e);
    }
  }

  private static void appendValue(StringJoiner output, Object value) {
    List<?> elements =
        switch (value) {
          case Record record ->
              Arrays.stream(record.getClass().getRecordComponents())
                  .map(component -> readComponent(record, component))
                  .toList();
          case List<?> list -> list;
          case Map<?, ?> map ->
              map.entrySet().stream()
                  .flatMap(entry -> List.of(entry.getKey(), entry.getValue()).stream())
                  .toList();
          default -> null;
        };
    if (elements == null) {
      output.add(URLEncoder.encode(value.toString(), UTF_8));
      return;
    }
    output.add(OPEN);
    elements.forEach(element -> appendValue(output, element));
    output.add(CLOSE);
  }

  private static Object readComponent(Record record, RecordComponent component) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot read " + component, e);
    }
  }

  /** Reads the value that starts at {@link #token}, and leaves its last token there. */
  private Object readValue(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      return readCollection(generic.getActualTypeArguments());
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.isRecord()) {
      return readRecord(rawType);
    } else if (rawType.isEnum()) {
      return Arrays.stream(rawType.getEnumConstants())
          .filter(constant -> constant.toString().equals(token))
          .findFirst()
          .orElseThrow();
    } else if (rawType == String.class) {
      return URLDecoder.decode(token, UTF_8);
    } else if (rawType == boolean.class) {
      requireToken(token.equals("true") ? "true" : "false");
      return Boolean.valueOf(token);
    } else if (rawType == long.class) {
      return Long.valueOf(token);
    }
    return Integer.valueOf(token);
  }

  private Object readCollection(Type[] elementTypes) throws ReflectiveOperationException {
    requireToken(OPEN);
    var list = new ArrayList<>();
    var map = new LinkedHashMap<>();
    while (!advance().equals(CLOSE)) {
      Object element = readValue(elementTypes[0]);
      if (elementTypes.length == 1) {
        list.add(element);
      } else {
        advance();
        map.put(element, readValue(elementTypes[1]));
      }
    }
    return elementTypes.length == 1 ? list : map;
  }

  private Object readRecord(Class<?> type) throws ReflectiveOperationException {
    requireToken(OPEN);
    RecordComponent[] components = type.getRecordComponents();
    var values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      advance();
      values[index] = readValue(components[index].getGenericType());
    }
    for (int depth = 1; depth > 0; ) {
      advance();
      depth += token.equals(OPEN) ? 1 : token.equals(CLOSE) ? -1 : 0;
    }
    return type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
        .newInstance(values);
  }

  private String advance() {
    token = tokens.next();
    return token;
  }

  private void requireToken(String expected) {
    if (!token.equals(expected)) {
      throw new IllegalArgumentException("Found '%.40s', expected '%s'".formatted(token, expected));
    }
  }
}
