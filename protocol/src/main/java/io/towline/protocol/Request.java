package io.towline.protocol;

/**
 * A request body.
 *
 * @param <R> the type of its response
 */
public interface Request<R extends Response> {}
