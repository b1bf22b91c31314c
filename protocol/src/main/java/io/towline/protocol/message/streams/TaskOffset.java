package io.towline.protocol.message.streams;

/** The sum of a task's changelog offsets. */
public record TaskOffset(String subtopologyId, int partition, long offset) {}
