package io.towline.coordinator.record;

import io.towline.protocol.Schema;
import java.util.List;

/** The topics that a regular expression matched at the metadata offset {@code version}. */
@Schema(flexibleSince = 0)
public record RegexValue(List<String> topics, long version, long timestamp) {}
