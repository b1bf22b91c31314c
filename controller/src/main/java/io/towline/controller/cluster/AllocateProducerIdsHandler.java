package io.towline.controller.cluster;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Broker;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import io.towline.protocol.message.cluster.AllocateProducerIdsResponse;
import io.towline.protocol.metadata.ProducerIdsRecord;
import org.jspecify.annotations.Nullable;

/** Hands out blocks of producer ids. A block is returned only once its record has committed. */
public final class AllocateProducerIdsHandler
    implements RequestHandler<AllocateProducerIdsRequest, AllocateProducerIdsResponse> {
  private static final int BLOCK_SIZE = 1_000;

  @Override
  public Class<AllocateProducerIdsRequest> getRequestType() {
    return AllocateProducerIdsRequest.class;
  }

  @Override
  public AllocateProducerIdsResponse handle(
      AllocateProducerIdsRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.CLUSTER_ACTION);
    Broker broker =
        Lookups.requireBroker(changes.getImage(), request.brokerId(), request.brokerEpoch());
    long firstId = changes.getImage().nextProducerId();
    changes.append(
        new ProducerIdsRecord(broker.id(), broker.epoch(), Math.addExact(firstId, BLOCK_SIZE)));
    return new AllocateProducerIdsResponse(0, ErrorCode.NONE.code(), firstId, BLOCK_SIZE);
  }

  @Override
  public AllocateProducerIdsResponse createErrorResponse(
      AllocateProducerIdsRequest request, ErrorCode error, @Nullable String message) {
    return new AllocateProducerIdsResponse(0, error.code(), 0, 0);
  }
}
