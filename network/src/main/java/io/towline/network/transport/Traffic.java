package io.towline.network.transport;

import io.netty.channel.EventLoopGroup;

/**
 * What the accepted connections of a process share.
 *
 * @param bulkLoops the event loops on which clients' large requests and responses are processed
 */
record Traffic(
    TrafficMemory clientMemory,
    TrafficMemory clusterMemory,
    EventLoopGroup clusterLoops,
    EventLoopGroup bulkLoops,
    ConnectionSlots slots) {}
