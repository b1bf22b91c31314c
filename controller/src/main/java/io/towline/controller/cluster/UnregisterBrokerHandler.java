package io.towline.controller.cluster;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.partition.LeaderElections;
import io.towline.metadata.Broker;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.message.cluster.UnregisterBrokerResponse;
import io.towline.protocol.metadata.UnregisterBrokerRecord;

/** Removes a broker's registration, whether or not it still runs. */
public final class UnregisterBrokerHandler
    implements RequestHandler<UnregisterBrokerRequest, UnregisterBrokerResponse> {
  private final BrokerSessions sessions;
  private final LeaderElections elections;

  public UnregisterBrokerHandler(BrokerSessions sessions, LeaderElections elections) {
    this.sessions = sessions;
    this.elections = elections;
  }

  @Override
  public Class<UnregisterBrokerRequest> getRequestType() {
    return UnregisterBrokerRequest.class;
  }

  @Override
  public Priority getPriority(UnregisterBrokerRequest request) {
    return Priority.FAILOVER;
  }

  @Override
  public UnregisterBrokerResponse handle(
      UnregisterBrokerRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER);
    Broker broker = changes.getImage().getBroker(request.brokerId());
    if (broker == null) {
      throw new ApiException(
          ErrorCode.BROKER_ID_NOT_REGISTERED,
          "Broker %d is not registered.".formatted(request.brokerId()));
    }
    // A topic can get a replica on a drained broker after the operator has seen it empty.
    if (BalanceStore.listDrainedBrokerIds(changes.getImage()).contains(broker.id())
        && !changes.getImage().getPartitionsOfBroker(broker.id()).isEmpty()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "Broker %1$d is being drained, and has replicas. Run 'towline broker remove %1$d' to move them first, or 'towline broker undrain %1$d' to unregister it with them."
              .formatted(broker.id()));
    }
    changes.allowSplit();
    elections.removeFromIsrsAndElrs(changes, broker.id(), _ -> false);
    changes.append(new UnregisterBrokerRecord(broker.id(), broker.epoch()));
    BrokerExits.removeExit(changes, broker);
    sessions.close(broker.id());
    return new UnregisterBrokerResponse(0, ErrorCode.NONE.code(), "");
  }
}
