package io.towline.protocol.message.streams;

/** Tasks of one subtopology. */
public record TaskIds(String subtopologyId, int[] partitions) {}
