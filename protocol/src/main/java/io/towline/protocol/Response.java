package io.towline.protocol;

/** A response body. */
public interface Response {}
