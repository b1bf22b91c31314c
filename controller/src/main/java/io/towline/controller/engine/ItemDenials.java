package io.towline.controller.engine;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Response;
import io.towline.protocol.message.admin.AlterConfigsResponse;
import io.towline.protocol.message.admin.AlterConfigsResult;
import io.towline.protocol.message.admin.IncrementalAlterConfigsResponse;
import io.towline.protocol.message.topic.CreatePartitionsResponse;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.DeleteTopicsResponse;
import java.util.List;
import java.util.function.ToIntFunction;

/** Recognizes a denied request of the APIs that authorize each item separately. */
final class ItemDenials {
  private ItemDenials() {}

  static boolean areAllDenied(Response response) {
    return switch (response) {
      case CreateTopicsResponse creation ->
          areAllDenied(creation.topics(), CreateTopicsResponse.Topic::errorCode);
      case DeleteTopicsResponse deletion ->
          areAllDenied(deletion.responses(), DeleteTopicsResponse.Topic::errorCode);
      case CreatePartitionsResponse growth ->
          areAllDenied(growth.results(), CreatePartitionsResponse.Topic::errorCode);
      case AlterConfigsResponse change ->
          areAllDenied(change.responses(), AlterConfigsResult::errorCode);
      case IncrementalAlterConfigsResponse change ->
          areAllDenied(change.responses(), AlterConfigsResult::errorCode);
      default -> false;
    };
  }

  private static <T> boolean areAllDenied(List<T> items, ToIntFunction<T> errorCodeGetter) {
    return !items.isEmpty()
        && items.stream()
            .allMatch(item -> ErrorCode.forCode(errorCodeGetter.applyAsInt(item)).isDenial());
  }
}
