package io.towline.systemtests.swap;

import io.towline.testkit.Distribution;
import java.util.List;
import java.util.stream.Stream;

/** The stock releases that the tests of this package run with. */
final class StockReleases {
  static final String SOURCE = "io.towline.systemtests.swap.StockReleases#listReleases";

  private StockReleases() {}

  /** Returns those in the system property {@code swap.releases}, by default all. */
  static List<Distribution> listReleases() {
    List<String> labels =
        List.of(System.getProperty("swap.releases", "4.4.0,4.0.2,3.9.1").split(",", -1));
    return Stream.of(Distribution.values())
        .filter(release -> labels.contains(release.toString()))
        .toList();
  }
}
