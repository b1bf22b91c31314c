package io.towline.broker.forward;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import java.util.function.Predicate;

/**
 * An admin request on its way to the active controller.
 *
 * @param <R> the response type
 * @param request what is sent: {@code content} itself, or an Envelope around it
 * @param isNotController whether a response says that its sender is not the active controller
 */
record Change<R extends Response>(
    Request<R> request,
    Request<?> content,
    RequestCost cost,
    Predicate<R> isNotController,
    ClientCheck clientCheck) {
  /**
   * Whether this is the broker's own reassignment, which only a Towline controller makes
   * conditional.
   */
  boolean isReplicaExpansion() {
    return request instanceof AlterPartitionReassignmentsRequest;
  }
}
