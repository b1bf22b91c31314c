package io.towline.broker.partition;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The conditions of an append, and where its outcome goes.
 *
 * @param waitsForReplicas whether the batch must be on the disks of all in-sync replicas, and not
 *     only on the leader's
 * @param mustStartAtZero whether an unknown producer's batch follows a first one that was refused
 * @param callback runs on {@code executor}, in the order of the appends
 */
public record AppendRequest(
    int expectedLeaderEpoch,
    boolean waitsForReplicas,
    int timeoutMs,
    Predicate<RecordBatch> mustStartAtZero,
    Executor executor,
    Consumer<ErrorCode> callback) {}
