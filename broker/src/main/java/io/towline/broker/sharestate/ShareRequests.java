package io.towline.broker.sharestate;

import io.towline.metadata.MetadataView;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The checks that the group coordinator and the leaders apply to a share consumer's requests. */
public final class ShareRequests {
  private static final int MAX_MEMBER_ID_LENGTH = 36;

  private ShareRequests() {}

  public static void requireEnabled(MetadataView metadata) {
    if (metadata.features().getLevel(Feature.SHARE.featureName()) == 0) {
      throw new ApiException(
          ErrorCode.UNSUPPORTED_VERSION,
          "The cluster has share.version=0. Upgrade that feature to use share groups.");
    }
  }

  public static String requireMemberId(@Nullable String memberId) {
    if (memberId == null || memberId.isEmpty() || memberId.length() > MAX_MEMBER_ID_LENGTH) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "Invalid member id in the request.");
    }
    return memberId;
  }
}
