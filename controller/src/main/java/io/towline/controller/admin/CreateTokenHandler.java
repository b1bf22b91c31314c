package io.towline.controller.admin;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.node.admin.TokenAccess;
import io.towline.node.security.TokenSigner;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.admin.CreateDelegationTokenRequest;
import io.towline.protocol.message.admin.CreateDelegationTokenResponse;
import io.towline.protocol.metadata.DelegationTokenRecordBuilder;
import java.util.Objects;

/** Creates a delegation token. Creating one for another owner needs CREATE_TOKENS on that user. */
record CreateTokenHandler(DelegationTokens tokens)
    implements RequestHandler<CreateDelegationTokenRequest, CreateDelegationTokenResponse> {
  @Override
  public Class<CreateDelegationTokenRequest> getRequestType() {
    return CreateDelegationTokenRequest.class;
  }

  @Override
  public CreateDelegationTokenResponse handle(
      CreateDelegationTokenRequest request, RequestContext context, ChangeSet changes) {
    DelegationTokens.requireAllowedCaller(context);
    Principal requester = context.caller().principal();
    String ownerName = request.ownerPrincipalName();
    Principal owner =
        ownerName == null || ownerName.isEmpty()
            ? requester
            : new Principal(
                Objects.requireNonNullElse(request.ownerPrincipalType(), ""), ownerName, false);
    if (!owner.equals(requester)
        && !context
            .caller()
            .authorize(AclOperation.CREATE_TOKENS, ResourceType.USER, owner.toString())) {
      throw new ApiException(ErrorCode.DELEGATION_TOKEN_AUTHORIZATION_FAILED);
    }
    TokenSigner signer = tokens.requireSigner(changes.getImage());
    if (!request.renewers().stream()
        .allMatch(renewer -> renewer.principalType().equals(Principal.ANONYMOUS.type()))) {
      throw new ApiException(ErrorCode.INVALID_PRINCIPAL_TYPE);
    }
    long nowMs = changes.getWallClockMs();
    var token =
        new DelegationTokenRecordBuilder()
            .setOwner(owner.toString())
            .setRequester(requester.toString())
            .setRenewers(request.renewers().stream().map(TokenAccess::format).toList())
            .setIssueTimestamp(nowMs)
            .setMaxTimestamp(tokens.getMaxTimestampMs(nowMs, request.maxLifetimeMs()))
            .setTokenId(Uuid.generate(changes.getRandom()).toString())
            .build();
    long expiryMs = DelegationTokens.writeToken(token, tokens.getRenewPeriodMs(-1), changes);
    return new CreateDelegationTokenResponse(
        ErrorCode.NONE.code(),
        owner.type(),
        owner.name(),
        requester.type(),
        requester.name(),
        nowMs,
        expiryMs,
        token.maxTimestamp(),
        token.tokenId(),
        signer.computeHmac(token.tokenId()),
        0);
  }
}
