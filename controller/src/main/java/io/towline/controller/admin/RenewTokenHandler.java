package io.towline.controller.admin;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.RenewDelegationTokenRequest;
import io.towline.protocol.message.admin.RenewDelegationTokenResponse;
import io.towline.protocol.metadata.DelegationTokenRecord;

/** Extends a delegation token, up to its maximum lifetime. */
record RenewTokenHandler(DelegationTokens tokens)
    implements RequestHandler<RenewDelegationTokenRequest, RenewDelegationTokenResponse> {
  @Override
  public Class<RenewDelegationTokenRequest> getRequestType() {
    return RenewDelegationTokenRequest.class;
  }

  @Override
  public RenewDelegationTokenResponse handle(
      RenewDelegationTokenRequest request, RequestContext context, ChangeSet changes) {
    DelegationTokenRecord token = tokens.requireToken(request.hmac(), context, changes.getImage());
    DelegationTokens.requireUnexpired(token, changes.getWallClockMs());
    DelegationTokens.requireOwnerOrRenewer(token, context);
    long expiryMs =
        DelegationTokens.writeToken(
            token, tokens.getRenewPeriodMs(request.renewPeriodMs()), changes);
    return new RenewDelegationTokenResponse(ErrorCode.NONE.code(), expiryMs, 0);
  }
}
