package io.towline.node.admin;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.network.Caller;
import io.towline.network.Endpoint;
import io.towline.node.security.TokenSigner;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.admin.DescribeDelegationTokenRequest;
import io.towline.protocol.message.admin.DescribeDelegationTokenResponse;
import io.towline.protocol.message.admin.DescribeUserScramCredentialsRequest;
import io.towline.protocol.message.admin.DescribeUserScramCredentialsResponse;
import io.towline.protocol.message.admin.DescribeUserScramCredentialsResponse.CredentialInfo;
import io.towline.protocol.message.admin.DescribeUserScramCredentialsResponse.Result;
import io.towline.protocol.message.admin.TokenPrincipal;
import io.towline.protocol.metadata.DelegationTokenRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Answers DescribeUserScramCredentials and DescribeDelegationToken. */
final class CredentialDescriber {
  private final Optional<TokenSigner> signer;

  CredentialDescriber(Config config) {
    signer = TokenSigner.fromConfig(config);
  }

  static DescribeUserScramCredentialsResponse describeScram(
      DescribeUserScramCredentialsRequest request, Caller caller, MetadataImage image) {
    List<String> requested =
        request.users() == null
            ? List.of()
            : request.users().stream().map(DescribeUserScramCredentialsRequest.User::name).toList();
    if (!caller.authorizeCluster(AclOperation.DESCRIBE)) {
      ErrorCode error = ErrorCode.CLUSTER_AUTHORIZATION_FAILED;
      return new DescribeUserScramCredentialsResponse(
          0,
          error.code(),
          error.defaultMessage(),
          requested.stream().map(name -> createFailure(name, error)).toList());
    }
    Map<String, List<CredentialInfo>> credentials = new TreeMap<>();
    for (UserScramCredentialRecord record : image.credentials().scram().values()) {
      credentials
          .computeIfAbsent(record.name(), _ -> new ArrayList<>())
          .add(new CredentialInfo(record.mechanism(), record.iterations()));
    }
    Map<String, Result> results = new LinkedHashMap<>();
    for (String name : requested.isEmpty() ? credentials.keySet() : requested) {
      List<CredentialInfo> infos = credentials.get(name);
      Result result =
          infos == null
              ? createFailure(name, ErrorCode.RESOURCE_NOT_FOUND)
              : new Result(name, ErrorCode.NONE.code(), "", infos);
      results.merge(name, result, (_, _) -> createFailure(name, ErrorCode.DUPLICATE_RESOURCE));
    }
    return new DescribeUserScramCredentialsResponse(
        0, ErrorCode.NONE.code(), "", List.copyOf(results.values()));
  }

  DescribeDelegationTokenResponse describeTokens(
      DescribeDelegationTokenRequest request,
      Caller caller,
      Endpoint listener,
      MetadataImage image) {
    if (!TokenAccess.isAllowed(caller.principal(), listener, false)) {
      return new DescribeDelegationTokenResponse(
          ErrorCode.DELEGATION_TOKEN_REQUEST_NOT_ALLOWED.code(), List.of(), 0);
    }
    if (signer.isEmpty()) {
      return new DescribeDelegationTokenResponse(
          ErrorCode.DELEGATION_TOKEN_AUTH_DISABLED.code(), List.of(), 0);
    }
    List<String> owners =
        request.owners() == null
            ? null
            : request.owners().stream().map(TokenAccess::format).distinct().toList();
    List<DescribeDelegationTokenResponse.Token> tokens =
        image.credentials().tokens().values().stream()
            .filter(token ->
                owners == null
                    || owners.stream().anyMatch(owner -> TokenAccess.isHolder(token, owner)))
            .filter(token -> isVisible(token, caller))
            .map(token -> toResponseToken(token, signer.orElseThrow()))
            .toList();
    return new DescribeDelegationTokenResponse(ErrorCode.NONE.code(), tokens, 0);
  }

  private static boolean isVisible(DelegationTokenRecord token, Caller caller) {
    return TokenAccess.isHolder(token, caller.principal().toString())
        || caller.isAllowed(AclOperation.DESCRIBE, ResourceType.DELEGATION_TOKEN, token.tokenId())
        || caller.isAllowed(AclOperation.DESCRIBE_TOKENS, ResourceType.USER, token.owner());
  }

  private static DescribeDelegationTokenResponse.Token toResponseToken(
      DelegationTokenRecord token, TokenSigner tokenSigner) {
    TokenPrincipal owner = TokenAccess.parse(token.owner());
    TokenPrincipal requester = TokenAccess.parse(token.requester());
    return new DescribeDelegationTokenResponse.Token(
        owner.principalType(),
        owner.principalName(),
        requester.principalType(),
        requester.principalName(),
        token.issueTimestamp(),
        token.expirationTimestamp(),
        token.maxTimestamp(),
        token.tokenId(),
        tokenSigner.computeHmac(token.tokenId()),
        token.renewers().stream().map(TokenAccess::parse).toList());
  }

  private static Result createFailure(String userName, ErrorCode error) {
    return new Result(userName, error.code(), error.defaultMessage(), List.of());
  }
}
