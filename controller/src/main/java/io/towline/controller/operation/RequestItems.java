package io.towline.controller.operation;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Detection of an item that a request lists more than once. */
public final class RequestItems {
  private RequestItems() {}

  /** Groups {@code items} by key, in request order, so that each key gets one result. */
  public static <K, T> Collection<List<T>> groupByKey(List<T> items, Function<T, K> keyFunction) {
    return items.stream()
        .collect(Collectors.groupingBy(keyFunction, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Throws INVALID_REQUEST if one group of {@link #groupByKey} has several items. */
  public static void checkUnique(List<?> group) {
    if (group.size() > 1) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "The request lists this item more than once.");
    }
  }
}
