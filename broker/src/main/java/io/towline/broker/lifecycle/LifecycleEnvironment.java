package io.towline.broker.lifecycle;

import io.towline.network.Endpoint;
import io.towline.node.QuorumLink;
import io.towline.protocol.extension.RelayLevel;
import io.towline.storage.disk.Disk;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What a broker's lifecycle needs from its process, which the simulator replaces.
 *
 * @param link carries the registration and the heartbeats
 * @param endpoints the advertised listeners
 */
public record LifecycleEnvironment(
    QuorumLink link,
    Disk disk,
    RandomGenerator random,
    List<Endpoint> endpoints,
    RelayLevel relayLevel) {}
