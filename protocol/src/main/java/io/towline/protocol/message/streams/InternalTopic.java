package io.towline.protocol.message.streams;

import java.util.List;

/** A repartition or changelog topic. A count of 0 is left to the broker. */
public record InternalTopic(
    String name, int partitions, short replicationFactor, List<KeyValue> topicConfigs) {}
