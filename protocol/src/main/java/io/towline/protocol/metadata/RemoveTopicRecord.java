package io.towline.protocol.metadata;

import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;

/** Deletes a topic with its partitions and configs. */
@Schema(metadataType = 9, flexibleSince = 0)
public record RemoveTopicRecord(Uuid topicId) implements MetadataRecord {}
