package io.towline.controller.admin;

import io.towline.config.Config;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.RequestContext;
import io.towline.metadata.MetadataView;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.admin.TokenAccess;
import io.towline.node.security.TokenSigner;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.DelegationTokenRecord;
import io.towline.protocol.metadata.DelegationTokenRecordBuilder;
import io.towline.protocol.metadata.RemoveDelegationTokenRecord;
import java.security.MessageDigest;
import java.util.Optional;

/** The rules that the three token APIs share. Refusals are thrown as {@link ApiException}. */
final class DelegationTokens {
  private static final int MAX_REMOVAL_COUNT = 1_000;

  private final Optional<TokenSigner> signer;
  private final long maxLifetimeMs;
  private final long renewPeriodMs;

  DelegationTokens(Config config) {
    signer = TokenSigner.fromConfig(config);
    maxLifetimeMs = config.get(TokenSettings.MAX_LIFETIME_MS);
    renewPeriodMs = config.get(TokenSettings.EXPIRY_TIME_MS);
  }

  /** Removes some expired tokens, and returns whether more may remain. */
  static boolean removeExpired(ChangeSet changes) {
    changes.getImage().credentials().tokens().values().stream()
        .filter(token -> isExpired(token, changes.getWallClockMs()))
        .limit(MAX_REMOVAL_COUNT)
        .forEach(token -> changes.append(new RemoveDelegationTokenRecord(token.tokenId())));
    return changes.getRecordCount() == MAX_REMOVAL_COUNT;
  }

  static void requireAllowedCaller(RequestContext context) {
    if (!TokenAccess.isAllowed(
        context.caller().principal(), context.listener(), context.isForwarded())) {
      throw new ApiException(ErrorCode.DELEGATION_TOKEN_REQUEST_NOT_ALLOWED);
    }
  }

  static void requireOwnerOrRenewer(DelegationTokenRecord token, RequestContext context) {
    String principal = context.caller().principal().toString();
    if (!token.owner().equals(principal) && !token.renewers().contains(principal)) {
      throw new ApiException(ErrorCode.DELEGATION_TOKEN_OWNER_MISMATCH);
    }
  }

  static void requireUnexpired(DelegationTokenRecord token, long nowMs) {
    if (isExpired(token, nowMs)) {
      throw new ApiException(ErrorCode.DELEGATION_TOKEN_EXPIRED);
    }
  }

  /** Writes {@code token} to expire after {@code periodMs} at the latest, and returns that time. */
  static long writeToken(DelegationTokenRecord token, long periodMs, ChangeSet changes) {
    long expiryMs = Math.min(token.maxTimestamp(), addPeriod(changes.getWallClockMs(), periodMs));
    changes.append(
        new DelegationTokenRecordBuilder(token).setExpirationTimestamp(expiryMs).build());
    return expiryMs;
  }

  TokenSigner requireSigner(MetadataView image) {
    TokenSigner enabled =
        signer.orElseThrow(() -> new ApiException(ErrorCode.DELEGATION_TOKEN_AUTH_DISABLED));
    Lookups.requireSupport(image, MetadataVersion::supportsDelegationTokens, "delegation tokens");
    return enabled;
  }

  DelegationTokenRecord requireToken(byte[] hmac, RequestContext context, MetadataView image) {
    requireAllowedCaller(context);
    TokenSigner enabled = requireSigner(image);
    return image.credentials().tokens().values().stream()
        .filter(token -> MessageDigest.isEqual(enabled.computeHmac(token.tokenId()), hmac))
        .findFirst()
        .orElseThrow(() -> new ApiException(ErrorCode.DELEGATION_TOKEN_NOT_FOUND));
  }

  /** Returns the end of a new token's lifetime. A request that is not positive gets the maximum. */
  long getMaxTimestampMs(long nowMs, long requestedLifetimeMs) {
    return addPeriod(
        nowMs,
        requestedLifetimeMs > 0 ? Math.min(requestedLifetimeMs, maxLifetimeMs) : maxLifetimeMs);
  }

  /** Returns the granted renewal period. A request that is not positive gets the maximum. */
  long getRenewPeriodMs(long requestedPeriodMs) {
    return requestedPeriodMs > 0 ? Math.min(requestedPeriodMs, renewPeriodMs) : renewPeriodMs;
  }

  private static boolean isExpired(DelegationTokenRecord token, long nowMs) {
    return Math.min(token.maxTimestamp(), token.expirationTimestamp()) < nowMs;
  }

  private static long addPeriod(long nowMs, long periodMs) {
    return nowMs + Math.min(periodMs, Long.MAX_VALUE - nowMs);
  }
}
