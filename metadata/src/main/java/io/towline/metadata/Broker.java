package io.towline.metadata;

import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A broker's registration.
 *
 * @param logDirs the online directories, sorted; empty below {@code metadata.version} 17
 * @param cordonedLogDirs null until the broker has reported them
 * @param registrationOffset the offset of the latest RegisterBrokerRecord, or the last offset of
 *     the snapshot that held it
 */
public record Broker(
    int id,
    long epoch,
    Uuid incarnationId,
    List<RegisteredEndpoint> endpoints,
    List<SupportedFeature> features,
    @Nullable String rack,
    boolean isFenced,
    boolean isInControlledShutdown,
    boolean isMigratingZkBroker,
    List<Uuid> logDirs,
    @Nullable List<Uuid> cordonedLogDirs,
    long registrationOffset) {

  static Broker fromRecord(RegisterBrokerRecord record, long offset) {
    return new Broker(
        record.brokerId(),
        record.brokerEpoch(),
        record.incarnationId(),
        record.endPoints(),
        record.features(),
        record.rack(),
        record.fenced(),
        record.inControlledShutdown(),
        record.isMigratingZkBroker(),
        sortDirectories(record.logDirs()),
        record.cordonedLogDirs(),
        offset);
  }

  public RegisterBrokerRecord toRecord() {
    return new RegisterBrokerRecord(
        id,
        isMigratingZkBroker,
        incarnationId,
        epoch,
        endpoints,
        features,
        rack,
        isFenced,
        isInControlledShutdown,
        logDirs,
        cordonedLogDirs);
  }

  /** Returns whether the broker may lead partitions and join ISRs. */
  public boolean isActive() {
    return !isFenced && !isInControlledShutdown;
  }

  /** Returns the rack, or the empty name that all brokers without one share. */
  public String getRackName() {
    return rack == null ? "" : rack;
  }

  /** Returns whether all of its log directories are cordoned, so that it accepts no replica. */
  public boolean isFullyCordoned() {
    return cordonedLogDirs != null && !logDirs.isEmpty() && cordonedLogDirs.containsAll(logDirs);
  }

  public @Nullable RegisteredEndpoint getEndpoint(String listenerName) {
    for (RegisteredEndpoint endpoint : endpoints) {
      if (endpoint.name().equals(listenerName)) {
        return endpoint;
      }
    }
    return null;
  }

  /** Returns whether this broker can be elected for a replica in {@code directoryId}. */
  public boolean canLeadReplica(Uuid directoryId) {
    return isActive() && isDirectoryOnline(directoryId);
  }

  public boolean isDirectoryOnline(Uuid directoryId) {
    return directoryId.equals(DirectoryIds.MIGRATING)
        || directoryId.equals(DirectoryIds.UNASSIGNED)
        || (!directoryId.equals(DirectoryIds.LOST)
            && (logDirs.isEmpty() || logDirs.contains(directoryId)));
  }

  Broker merge(BrokerRegistrationChangeRecord change) {
    if (change.fenced() < -1
        || change.fenced() > 1
        || change.inControlledShutdown() < 0
        || change.inControlledShutdown() > 1) {
      throw new ReplayException("Undefined value of fenced or inControlledShutdown in " + change);
    }
    return new Broker(
        id,
        epoch,
        incarnationId,
        endpoints,
        features,
        rack,
        change.fenced() == 0 ? isFenced : change.fenced() == BrokerRegistrationChangeRecord.FENCE,
        isInControlledShutdown || change.inControlledShutdown() != 0,
        isMigratingZkBroker,
        change.logDirs().isEmpty() ? logDirs : sortDirectories(change.logDirs()),
        change.cordonedLogDirs() == null ? cordonedLogDirs : change.cordonedLogDirs(),
        registrationOffset);
  }

  private static List<Uuid> sortDirectories(List<Uuid> directoryIds) {
    // A list of one or two elements from List.of has no array, which saves a load for each replica.
    return List.of(directoryIds.stream().sorted().toArray(Uuid[]::new));
  }
}
