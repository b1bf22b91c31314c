package io.towline.server.text;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Left-aligned columns under a heading row. */
public final class Table {
  /** A client chooses its id, which could otherwise send escape sequences to the terminal. */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private final List<List<String>> rows = new ArrayList<>();

  public Table(String... headings) {
    rows.add(List.of(headings));
  }

  public void addRow(Object... cells) {
    rows.add(
        Stream.of(cells)
            .map(cell -> CONTROL_CHARACTER.matcher(cell.toString()).replaceAll("?"))
            .toList());
  }

  /** Returns an empty line and then the table's lines, or nothing if it has only headings. */
  public List<String> formatLines() {
    if (rows.size() == 1) {
      return List.of();
    }
    int[] widths =
        IntStream.range(0, rows.getFirst().size())
            .map(column ->
                rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow())
            .toArray();
    return Stream.concat(Stream.of(""), rows.stream().map(row -> formatRow(row, widths))).toList();
  }

  private static String formatRow(List<String> row, int[] widths) {
    return IntStream.range(0, widths.length)
        .mapToObj(column -> row.get(column) + " ".repeat(widths[column] - row.get(column).length()))
        .collect(Collectors.joining("  "))
        .stripTrailing();
  }
}
