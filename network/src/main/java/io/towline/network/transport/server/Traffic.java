package io.towline.network.transport.server;

import io.netty.channel.EventLoopGroup;
import io.towline.network.transport.memory.ConnectionSlots;
import io.towline.network.transport.memory.TrafficMemory;

/**
 * What the accepted connections of a process share.
 *
 * @param handshakeLoops the event loops on which TLS connections are accepted. A handshake takes
 *     about a millisecond there, and a burst of them would delay every request on a shared loop
 * @param bulkLoops the event loops on which clients' large requests and responses are processed
 */
public record Traffic(
    TrafficMemory clientMemory,
    TrafficMemory clusterMemory,
    TrafficMemory largeBatchMemory,
    EventLoopGroup clusterLoops,
    EventLoopGroup sharedLoops,
    EventLoopGroup handshakeLoops,
    EventLoopGroup bulkLoops,
    ConnectionSlots slots) {}
