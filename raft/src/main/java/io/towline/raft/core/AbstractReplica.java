package io.towline.raft.core;

import io.towline.protocol.Response;
import io.towline.raft.RaftListener;
import io.towline.raft.core.io.DiskResult;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.io.QuorumReplica;
import io.towline.raft.core.log.CommitDelivery;
import io.towline.raft.core.log.DiskMaintenance;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.state.ReplicaContext;

/**
 * The inputs of a replica that concern its requests, disk and listener, and no rule of consensus.
 */
public abstract class AbstractReplica implements QuorumReplica {
  protected final ReplicaContext context;
  protected final CommitDelivery delivery;
  protected final DiskMaintenance maintenance;

  protected AbstractReplica(ReplicaContext context, RaftListener listener) {
    this.context = context;
    delivery = new CommitDelivery(context.log(), context.disk(), listener);
    maintenance = new DiskMaintenance(context.disk(), context.clock());
  }

  @Override
  public final void handleResponse(OutboundRequest request, Response response) {
    context.outbox().handleResponse(request, response);
  }

  @Override
  public final void handleFailure(OutboundRequest request, OutboundRequest.Failure failure) {
    context.outbox().handleFailure(request, failure);
  }

  @Override
  public final void handleDiskResult(DiskResult result) {
    context.log().advanceStartOffset(result.logStartOffset());
    context.disk().handleResult(result);
  }

  @Override
  public final void handleSnapshotCreated(SnapshotFile snapshot) {
    context.log().addSnapshot(snapshot);
    maintenance.scheduleRetention();
  }

  @Override
  public final void setDeliveryPaused(boolean isPaused) {
    delivery.setPaused(isPaused);
  }
}
