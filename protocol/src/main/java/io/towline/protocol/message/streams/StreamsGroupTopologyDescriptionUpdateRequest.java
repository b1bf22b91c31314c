package io.towline.protocol.message.streams;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Offers a description that a heartbeat response has asked for. */
@Schema(api = ApiKey.STREAMS_GROUP_TOPOLOGY_DESCRIPTION_UPDATE, flexibleSince = 0)
public record StreamsGroupTopologyDescriptionUpdateRequest(
    String groupId, String memberId, int topologyEpoch, TopologyDescription topologyDescription)
    implements Request<StreamsGroupTopologyDescriptionUpdateResponse> {}
