package io.towline.server.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.NodeSettings.Role;
import io.towline.network.RequestSender;
import io.towline.node.admin.StatusValues;
import io.towline.protocol.extension.StatusKeys;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.quorum.Listener;
import io.towline.raft.Handovers;
import io.towline.server.client.ToolClient;
import io.towline.server.status.LeaderFindings;
import io.towline.server.status.NodeComponents;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks which voters answer this node, since only a leader learns that from the Raft protocol, and
 * reads their status values. It sends requests only while a status page is open. Thread-safe.
 */
final class VoterProbes {
  private static final int TIMEOUT_MS = 1500;
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * The {@code address} of a voter's controller listener, and whether it answered there.
   *
   * @param handover the voter's {@link Handovers#describeLastHandover}, or null if it reported none
   * @param pageAddress see {@link StatusKeys#PAGE_ADDRESS}
   * @param findings null unless the voter leads
   */
  record Contact(
      String address,
      boolean reachable,
      @Nullable String handover,
      @Nullable String pageAddress,
      @Nullable LeaderFindings findings) {}

  private final NodeComponents node;

  @GuardedBy("this")
  private Map<Integer, Contact> contacts = Map.of();

  @GuardedBy("this")
  private long probeNanos = System.nanoTime() - MAX_AGE_NANOS;

  VoterProbes(NodeComponents node) {
    this.node = node;
  }

  /**
   * Probes the voters unless the last result is younger than {@link #MAX_AGE_NANOS}, and returns
   * the contacts by voter id. Blocks for {@link #TIMEOUT_MS} if a voter is silent.
   */
  synchronized Map<Integer, Contact> refreshContacts() {
    if (System.nanoTime() - probeNanos >= MAX_AGE_NANOS) {
      String listenerName = node.network().listeners().getOutboundName(Role.CONTROLLER);
      var probes = new HashMap<Integer, CompletableFuture<Contact>>();
      node.raft()
          .getStatus()
          .voters()
          .forEach((id, listeners) ->
              listeners.stream()
                  .filter(listener -> listener.name().equals(listenerName))
                  .findFirst()
                  .ifPresent(listener -> probes.put(id, probeVoter(id, listener))));
      contacts =
          probes.entrySet().stream()
              .collect(Collectors.toMap(Map.Entry::getKey, probe -> probe.getValue().join()));
      probeNanos = System.nanoTime();
    }
    return contacts;
  }

  private CompletableFuture<Contact> probeVoter(int voterId, Listener listener) {
    String address =
        ToolClient.formatAddress(
            InetSocketAddress.createUnresolved(listener.host(), listener.port()));
    RequestSender sender =
        node.network()
            .createClient(Role.CONTROLLER, "towline-status")
            .createSender(listener.host(), listener.port());
    return sender
        .send(ApiVersionsRequest.DEFAULT, TIMEOUT_MS)
        .thenCompose(_ -> readContact(sender, voterId, address))
        .exceptionally(_ -> new Contact(address, /* reachable= */ false, null, null, null))
        .whenComplete((_, _) -> sender.close());
  }

  private static CompletableFuture<Contact> readContact(
      RequestSender sender, int voterId, String address) {
    var handover = readValue(sender, voterId, StatusKeys.HANDOVER);
    var pageAddress = readValue(sender, voterId, StatusKeys.PAGE_ADDRESS);
    var findings = readValue(sender, voterId, StatusKeys.LEADER_FINDINGS);
    return CompletableFuture.allOf(handover, pageAddress, findings)
        .thenApply(_ ->
            new Contact(
                address,
                /* reachable= */ true,
                handover.join().orElse(null),
                pageAddress.join().orElse(null),
                findings.join().map(LeaderFindings::decode).orElse(null)));
  }

  private static CompletableFuture<Optional<String>> readValue(
      RequestSender sender, int voterId, String key) {
    return sender
        .send(StatusValues.buildRequest(voterId, key), TIMEOUT_MS)
        .thenApply(response -> StatusValues.readValue(response).filter(text -> !text.isEmpty()))
        .exceptionally(_ -> Optional.empty());
  }
}
