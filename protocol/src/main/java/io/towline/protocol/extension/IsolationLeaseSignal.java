package io.towline.protocol.extension;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.ShareAcknowledgeRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's request for the exclusive right to deliver suspect records to a share member. It is a
 * ShareAcknowledge with a session epoch that no session has, so other brokers refuse it unchanged.
 *
 * @param isRelease whether it ends the lease, instead of acquiring or renewing it
 * @param sequence identifies the acquisition, so that a delayed release ends no later one
 */
public record IsolationLeaseSignal(
    String groupId, String memberId, boolean isRelease, int leaderId, long sequence) {
  /** The response's error while another leader has the lease. */
  public static final ErrorCode REFUSAL = ErrorCode.DUPLICATE_RESOURCE;

  private static final int ACQUIRE_EPOCH = -2;
  private static final int RELEASE_EPOCH = -3;

  /** Returns null if {@code request} is no such signal. */
  public static @Nullable IsolationLeaseSignal decode(ShareAcknowledgeRequest request) {
    int epoch = request.shareSessionEpoch();
    String groupId = request.groupId();
    String memberId = request.memberId();
    if ((epoch != ACQUIRE_EPOCH && epoch != RELEASE_EPOCH)
        || groupId == null
        || memberId == null
        || request.topics().size() != 1) {
      return null;
    }
    Uuid holder = request.topics().getFirst().topicId();
    return new IsolationLeaseSignal(
        groupId, memberId, epoch == RELEASE_EPOCH, (int) holder.high(), holder.low());
  }

  public ShareAcknowledgeRequest encode() {
    return new ShareAcknowledgeRequest(
        groupId,
        memberId,
        isRelease ? RELEASE_EPOCH : ACQUIRE_EPOCH,
        /* isRenewAck= */ false,
        List.of(new AcknowledgedTopic(new Uuid(leaderId, sequence), List.of())));
  }

  public IsolationLeaseSignal toRelease() {
    return new IsolationLeaseSignal(groupId, memberId, /* isRelease= */ true, leaderId, sequence);
  }
}
