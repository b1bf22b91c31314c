package io.towline.controller;

import io.towline.controller.suspicion.Suspicion;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * The controller's counters at one instant. Counts of brokers, topics and partitions are in the
 * committed image.
 *
 * @param leaderChangeCount the epochs with a known leader that this node has seen
 * @param busyNanos the total time that the controller thread has worked
 * @param queueTimeMs how long operations have waited, over a recent interval
 * @param processingTimeMicros how long the thread's iterations took, over a recent interval
 * @param heartbeatAgesMs the time since each leased broker's heartbeat; empty on a standby
 * @param suspicionCount how often this process has begun to suspect a broker
 * @param suspicions the current ones, by broker id; empty on a standby
 */
public record ControllerStatus(
    boolean isActive,
    long leaderChangeCount,
    long startedOperationCount,
    long timedOutOperationCount,
    long timedOutHeartbeatCount,
    long errorCount,
    long uncleanElectionCount,
    long elrElectionCount,
    long busyNanos,
    Histogram queueTimeMs,
    Histogram processingTimeMicros,
    Map<Integer, Long> heartbeatAgesMs,
    long suspicionCount,
    Map<Integer, Suspicion> suspicions) {}
