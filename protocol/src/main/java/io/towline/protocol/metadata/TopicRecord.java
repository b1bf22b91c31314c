package io.towline.protocol.metadata;

import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;

/** Creates a topic without partitions. */
@Schema(metadataType = 2, flexibleSince = 0)
public record TopicRecord(String name, Uuid topicId) implements MetadataRecord {}
