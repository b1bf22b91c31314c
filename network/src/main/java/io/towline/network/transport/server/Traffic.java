package io.towline.network.transport.server;

import io.netty.channel.EventLoopGroup;
import io.towline.network.transport.memory.ConnectionSlots;
import io.towline.network.transport.memory.TrafficMemory;

/**
 * What the accepted connections of a process share.
 *
 * @param bulkLoops the event loops on which clients' large requests and responses are processed
 */
public record Traffic(
    TrafficMemory clientMemory,
    TrafficMemory clusterMemory,
    EventLoopGroup clusterLoops,
    EventLoopGroup bulkLoops,
    ConnectionSlots slots) {}
