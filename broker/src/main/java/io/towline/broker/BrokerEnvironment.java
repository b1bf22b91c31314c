package io.towline.broker;

import io.towline.broker.directory.LogDirectories;
import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.broker.lifecycle.LifecycleEnvironment;
import io.towline.broker.manager.Environment;
import io.towline.broker.tiered.TieredEnvironment;
import io.towline.config.Config;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.MetadataImage;
import io.towline.node.ControllerChannel;
import io.towline.node.QuorumLink;
import io.towline.node.relay.MetadataRelay;
import io.towline.storage.store.LogStore;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * All that a {@link BrokerCore} takes from its process: threads, clocks, disks and connections.
 *
 * @param directories the recovered log directories
 * @param expansionChannel carries the ISR expansions that may wait, unless a relay does
 * @param forwarderLink carries forwarded requests and queries of the quorum
 * @param metadataWorker applies the images, one task at a time
 * @param coordinatorThreads creates a thread with the given name
 * @param coordinatorLoader reads a coordinator's partition after an election
 * @param images the latest committed image, which is set before the listeners receive it
 * @param confirmedLeaderId the quorum's leader if this node is that leader or in contact with it,
 *     else -1
 * @param voters the address of each voter, by node id
 */
public record BrokerEnvironment(
    Config config,
    String clusterId,
    LogDirectories directories,
    Environment dataPlane,
    LifecycleEnvironment lifecycle,
    ControllerChannel expansionChannel,
    QuorumLink forwarderLink,
    Executor metadataWorker,
    Function<String, Scheduler> coordinatorThreads,
    Executor coordinatorLoader,
    Supplier<MetadataImage> images,
    IntSupplier confirmedLeaderId,
    Supplier<Map<Integer, InetSocketAddress>> voters,
    MetadataRelay metadataRelay,
    Host host) {

  /** The steps of a start-up that the process performs. They may block. */
  public interface Host {
    /** Throws if the cluster that {@code image} describes needs what this broker lacks. */
    void requireAdmission(MetadataImage image) throws BrokerStartException;

    WitnessLocation getWitnessLocation(Path logDirectory) throws IOException;

    /** Starts the background work of {@code store}. */
    void startStore(LogStore store);

    /** Returns nothing unless this broker has tiered storage. It is called once. */
    Optional<TieredEnvironment> createTieredEnvironment();

    void openListeners();
  }
}
