package io.towline.controller.operation;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Detection of an item that a request lists more than once. */
public final class RequestItems {
  private RequestItems() {}

  /** Groups {@code items} by key, in request order, so that each key gets one result. */
  public static <K, T> Collection<List<T>> groupByKey(List<T> items, Function<T, K> keyFunction) {
    Map<K, List<T>> groups = LinkedHashMap.newLinkedHashMap(items.size());
    for (T item : items) {
      groups.computeIfAbsent(keyFunction.apply(item), _ -> new ArrayList<>(1)).add(item);
    }
    return groups.values();
  }

  /** Throws INVALID_REQUEST if one group of {@link #groupByKey} has several items. */
  public static void checkUnique(List<?> group) {
    if (group.size() > 1) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "The request lists this item more than once.");
    }
  }
}
