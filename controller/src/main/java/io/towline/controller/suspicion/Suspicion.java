package io.towline.controller.suspicion;

import io.towline.node.Responsiveness;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Why the controller keeps a broker out of leaderships and ISRs.
 *
 * @param reason the evidence, as one line for an operator
 */
public record Suspicion(Responsiveness responsiveness, String reason) {
  /** Returns one line for each broker, with its id, a space and the reason. */
  public static String formatReasons(Map<Integer, Suspicion> suspicions) {
    return suspicions.entrySet().stream()
        .map(entry -> entry.getKey() + " " + entry.getValue().reason())
        .collect(Collectors.joining("\n"));
  }

  /** Returns the reasons in a result of {@link #formatReasons}, by broker id. */
  public static Map<Integer, String> parseReasons(String text) {
    return text.lines()
        .map(line -> line.split(" ", 2))
        .collect(Collectors.toMap(fields -> Integer.valueOf(fields[0]), fields -> fields[1]));
  }
}
