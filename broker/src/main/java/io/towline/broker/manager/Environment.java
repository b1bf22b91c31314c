package io.towline.broker.manager;

import io.towline.broker.partition.DiskExecutor;
import io.towline.broker.replication.Peers;
import io.towline.config.concurrent.Scheduler;
import io.towline.config.resource.ResourceBudget;
import io.towline.node.ControllerChannel;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * All that the data plane takes from outside, so that a simulation can replace it.
 *
 * @param scheduler runs timers and the exchanges with the controller
 * @param diskExecutor runs the reads that may wait for a disk
 * @param clientDiskExecutor runs those of clients and of catch-up, behind which in-sync replication
 *     must not queue
 * @param catchUpPeers has one scheduler for all brokers, on which nothing else waits
 * @param contentionCheck whether the machine's processors were contended since its last call
 */
public record Environment(
    Scheduler scheduler,
    DiskExecutor diskExecutor,
    DiskExecutor clientDiskExecutor,
    Peers peers,
    Peers catchUpPeers,
    ControllerChannel controller,
    RandomGenerator random,
    ResourceBudget resources,
    BooleanSupplier contentionCheck) {}
