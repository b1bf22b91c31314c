package io.towline.controller.admin;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.ExpireDelegationTokenRequest;
import io.towline.protocol.message.admin.ExpireDelegationTokenResponse;
import io.towline.protocol.metadata.DelegationTokenRecord;
import io.towline.protocol.metadata.RemoveDelegationTokenRecord;

/** Sets when a delegation token expires, or removes it if the period is negative. */
record ExpireTokenHandler(DelegationTokens tokens)
    implements RequestHandler<ExpireDelegationTokenRequest, ExpireDelegationTokenResponse> {
  @Override
  public Class<ExpireDelegationTokenRequest> getRequestType() {
    return ExpireDelegationTokenRequest.class;
  }

  @Override
  public ExpireDelegationTokenResponse handle(
      ExpireDelegationTokenRequest request, RequestContext context, ChangeSet changes) {
    DelegationTokenRecord token = tokens.requireToken(request.hmac(), context, changes.getImage());
    DelegationTokens.requireOwnerOrRenewer(token, context);
    if (request.expiryTimePeriodMs() < 0) {
      changes.append(new RemoveDelegationTokenRecord(token.tokenId()));
      return new ExpireDelegationTokenResponse(ErrorCode.NONE.code(), changes.getWallClockMs(), 0);
    }
    DelegationTokens.requireUnexpired(token, changes.getWallClockMs());
    return new ExpireDelegationTokenResponse(
        ErrorCode.NONE.code(),
        DelegationTokens.writeToken(token, request.expiryTimePeriodMs(), changes),
        0);
  }
}
