package io.towline.raft.core.model;

/** The offset of the first record of an epoch. */
public record EpochStart(int epoch, long startOffset) {}
