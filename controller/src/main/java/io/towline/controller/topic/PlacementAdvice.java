package io.towline.controller.topic;

import java.util.Set;

/**
 * The brokers that new partitions avoid, as far as the replication factor and the racks allow.
 *
 * @param drainedIds those that an operator is emptying
 * @param fillingIds those whose disks are nearly full
 * @param overloadedIds those above the mean of their rack in bytes or traffic, which only a topic
 *     that is too small for all brokers avoids
 */
public record PlacementAdvice(
    Set<Integer> drainedIds, Set<Integer> fillingIds, Set<Integer> overloadedIds) {}
