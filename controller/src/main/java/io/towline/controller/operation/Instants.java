package io.towline.controller.operation;

/**
 * One reading of both clocks.
 *
 * @param monotonicMs the time for leases and timeouts
 * @param wallClockMs the time for timestamps, which may jump
 */
public record Instants(long monotonicMs, long wallClockMs) {}
