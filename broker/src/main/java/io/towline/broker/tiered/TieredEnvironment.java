package io.towline.broker.tiered;

import io.towline.config.concurrent.Scheduler;
import io.towline.storage.disk.Disk;
import io.towline.storage.remote.RemoteStore;
import java.util.concurrent.Executor;

/**
 * All that tiered storage takes from its process.
 *
 * @param scheduler a thread on which nothing blocks
 * @param diskExecutor scans local and remote segments; it never interrupts a task
 * @param disk has the log directories
 */
public record TieredEnvironment(
    RemoteStore store, Scheduler scheduler, Executor diskExecutor, Disk disk) {}
