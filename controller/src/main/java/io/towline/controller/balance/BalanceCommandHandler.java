package io.towline.controller.balance;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.ConfigResource;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceRequests;
import io.towline.protocol.message.admin.AlterConfigsResult;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsResponse;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of {@link BalanceRequests#encodeCommand}, with a reassignment's permission.
 */
public record BalanceCommandHandler(Balancer balancer)
    implements RequestHandler<IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse> {
  private static final Logger LOG = LoggerFactory.getLogger(BalanceCommandHandler.class);

  @Override
  public Class<IncrementalAlterConfigsRequest> getRequestType() {
    return IncrementalAlterConfigsRequest.class;
  }

  @Override
  public IncrementalAlterConfigsResponse handle(
      IncrementalAlterConfigsRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER);
    BalanceCommand command = BalanceRequests.decodeCommand(request);
    balancer.getCommandRecords().appendRecords(changes, command);
    if (request.validateOnly()) {
      changes.discardRecords();
    } else {
      LOG.info("Accepted {} from {}", command, context.caller().principal());
      BalanceTerm term = balancer.getTerm(changes);
      term.updateDemand(changes);
      term.resetBackoff(changes.getMonotonicMs());
      if (command instanceof BalanceCommand.Cancel) {
        term.cancelMoves(changes);
      }
    }
    return new IncrementalAlterConfigsResponse(
        0,
        List.of(
            new AlterConfigsResult(
                ErrorCode.NONE.code(),
                null,
                ConfigResource.BROKER,
                BalanceRequests.RESOURCE_NAME)));
  }
}
