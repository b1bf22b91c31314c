package io.towline.testkit.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.towline.testkit.history.Event.Setup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The events of one run, in the order in which they were recorded. */
public record History(List<Event> events) {
  static final ObjectMapper MAPPER = new ObjectMapper();

  static {
    MAPPER.registerSubtypes(Event.class.getPermittedSubclasses());
  }

  /** Reads a file of JSON lines that {@link HistoryWriter} wrote. */
  public static History read(Path file) throws IOException {
    try (MappingIterator<Event> lines = MAPPER.readerFor(Event.class).readValues(file.toFile())) {
      return new History(lines.readAll());
    }
  }

  public <T extends Event> List<T> selectEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Groups the events of {@code type} by key, and keeps their order within each group. */
  public <T extends Event, K> Map<K, List<T>> groupEvents(Class<T> type, Function<T, K> toKey) {
    return selectEvents(type).stream().collect(Collectors.groupingBy(toKey));
  }

  public Setup getSetup() {
    return selectEvents(Setup.class).getFirst();
  }
}
