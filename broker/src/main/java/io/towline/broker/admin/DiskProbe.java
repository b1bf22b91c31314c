package io.towline.broker.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ClientIds;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.space.SpaceUse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells {@code safe-to-stop} whether this broker's disks admit producers and complete a write,
 * which nothing else shows while the broker is idle. A probe changes no state of the broker.
 * Thread-safe.
 */
public final class DiskProbe {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  private static final Disk DISK = LocalDisk.INSTANCE;
  private static final String FILE_NAME = "towline-probe";
  private static final int TIMEOUT_SECONDS = 3;

  /**
   * A listener may require no credentials, so the requests within this interval share one probe.
   */
  private static final long MIN_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final int brokerId;
  private final Supplier<MetadataImage> images;
  private final LogDirectories logDirectories;
  private final Path metadataDirectory;
  private final Map<Path, Uuid> directoryIds = new HashMap<>();

  @GuardedBy("this")
  private CompletableFuture<Void> writes = CompletableFuture.completedFuture(null);

  /** Fails at the timeout, while {@link #writes} stays pending for as long as a disk stalls. */
  @GuardedBy("this")
  private CompletableFuture<Void> result = writes;

  @GuardedBy("this")
  private long startNanos = System.nanoTime() - MIN_INTERVAL_NANOS;

  DiskProbe(Config config, Supplier<MetadataImage> images, LogDirectories logDirectories) {
    this.logDirectories = logDirectories;
    this.images = images;
    brokerId = config.get(NodeSettings.NODE_ID);
    metadataDirectory = NodeSettings.getMetadataDirectory(config);
    for (Path directory : NodeSettings.getLogDirectories(config)) {
      try {
        MetaProperties.read(DISK, directory)
            .map(MetaProperties::directoryId)
            .ifPresent(id -> directoryIds.put(directory, id));
      } catch (IOException e) {
        LOG.debug("Not probing the offline directory {}", directory, e);
      }
    }
  }

  /**
   * Returns a view of {@code registry} whose handlers await a probe for {@link
   * ClientIds#DISK_PROBE}.
   */
  ApiRegistry wrapRegistry(ApiRegistry registry) {
    return new ApiRegistry() {
      @Override
      public <Q extends Request<R>, R extends Response> void register(
          Class<Q> requestType, Consumer<Exchange<Q, R>> handler) {
        registry.register(requestType, exchange -> handleRequest(exchange, handler));
      }
    };
  }

  private <Q extends Request<R>, R extends Response> void handleRequest(
      Exchange<Q, R> exchange, Consumer<Exchange<Q, R>> handler) {
    if (!ClientIds.DISK_PROBE.equals(exchange.clientId())
        || !exchange.connection().isAuthenticated()) {
      handler.accept(exchange);
      return;
    }
    var _ =
        requestProbe()
            .thenRunAsync(() -> handler.accept(exchange), exchange.eventLoop())
            .exceptionally(_ -> {
              exchange.closeConnection();
              return null;
            });
  }

  private synchronized CompletableFuture<Void> requestProbe() {
    if (writes.isDone() && System.nanoTime() - startNanos >= MIN_INTERVAL_NANOS) {
      startNanos = System.nanoTime();
      writes =
          CompletableFuture.runAsync(
              this::probeDirectories, Thread.ofPlatform().name("disk-probe").daemon()::start);
      result =
          writes
              .copy()
              .orTimeout(TIMEOUT_SECONDS, SECONDS)
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  LOG.warn("The disk probe for safe-to-stop failed: {}", failure.toString());
                }
              });
    }
    return result;
  }

  /** Such a directory cannot lead, and its followers pause once they have used half the reserve. */
  private void requireSpace() {
    for (DataDirectory directory : logDirectories.getOnline()) {
      if (!requireNonNull(directory.store()).getSpace().allowsWrite(SpaceUse.PRODUCE)) {
        throw new ApiException(
            ErrorCode.NOT_ENOUGH_REPLICAS,
            "%s has less free space than its reserve".formatted(directory.path()));
      }
    }
  }

  /** Skips the directories that the controller knows as offline, whose replicas are in no ISR. */
  private void probeDirectories() {
    requireSpace();
    Broker registration = images.get().getBroker(brokerId);
    List<Uuid> onlineIds = registration == null ? List.of() : registration.logDirs();
    var directories = new LinkedHashSet<>(List.of(metadataDirectory));
    directoryIds.forEach((directory, id) -> {
      if (onlineIds.isEmpty() || onlineIds.contains(id)) {
        directories.add(directory);
      }
    });
    for (Path directory : directories) {
      Path path = directory.resolve(FILE_NAME);
      try {
        try (DiskFile file = DISK.openForWrite(path)) {
          file.write(ByteBuffer.allocate(1), 0);
          file.sync();
        }
        DISK.delete(path);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot write " + path, e);
      }
    }
  }
}
