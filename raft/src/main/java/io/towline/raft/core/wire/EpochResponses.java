package io.towline.raft.core.wire;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.raft.core.model.QuorumView;
import java.util.List;

/** Builds the responses to BeginQuorumEpoch and EndQuorumEpoch. */
public final class EpochResponses {
  private EpochResponses() {}

  public static BeginQuorumEpochResponse buildBegin(
      QuorumView view, ErrorCode error, String listenerName) {
    var partition =
        new BeginQuorumEpochResponse.Partition(
            MetadataPartition.INDEX, error.code(), view.leaderId(), view.epoch());
    return new BeginQuorumEpochResponse(
        ErrorCode.NONE.code(),
        List.of(
            new BeginQuorumEpochResponse.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
        LeaderHint.listLeaderEndpoint(view, listenerName));
  }

  public static EndQuorumEpochResponse buildEnd(
      QuorumView view, ErrorCode error, String listenerName) {
    var partition =
        new EndQuorumEpochResponse.Partition(
            MetadataPartition.INDEX, error.code(), view.leaderId(), view.epoch());
    return new EndQuorumEpochResponse(
        ErrorCode.NONE.code(),
        List.of(new EndQuorumEpochResponse.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
        LeaderHint.listLeaderEndpoint(view, listenerName));
  }
}
