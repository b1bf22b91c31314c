package io.towline.metadata.collection;

/**
 * The identity of one editing session. A collection changes the nodes that the same owner created
 * in place and copies all others, so dropping an owner makes everything that it built immutable.
 */
public final class Owner {}
