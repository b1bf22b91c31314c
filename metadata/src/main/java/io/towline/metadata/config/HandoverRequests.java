package io.towline.metadata.config;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.List;

/**
 * The brokers that the controller has asked to hand over, in the metadata log. The removal of a
 * request follows the elections that relied on it, so a broker applies those first. See
 * journal/decisions/controller/leader-handover.md.
 */
public final class HandoverRequests {
  public static final long NO_REQUEST = -1;

  /** Maps a broker id to its broker epoch, a space and the request's id. */
  private static final ExtensionStore STORE =
      ExtensionStore.createSharded("towline.handover.", String::hashCode);

  private HandoverRequests() {}

  /** Returns the id of the request to the registered process of {@code brokerId}, or -1. */
  public static long findRequestId(MetadataView image, int brokerId) {
    String value = STORE.findValue(image, Integer.toString(brokerId));
    Broker broker = value == null ? null : image.getBroker(brokerId);
    if (value == null || broker == null || !value.startsWith(broker.epoch() + " ")) {
      return NO_REQUEST;
    }
    try {
      return Long.parseLong(value, value.indexOf(' ') + 1, value.length(), 10);
    } catch (NumberFormatException _) {
      return NO_REQUEST;
    }
  }

  /** Returns the brokers with a stored request, also if it was made to an earlier process. */
  public static List<Integer> listBrokerIds(MetadataView image) {
    return STORE
        .streamEntries(image)
        .filter(entry -> entry.getKey().matches("\\d{1,10}"))
        .map(entry -> Long.parseLong(entry.getKey()))
        .filter(brokerId -> brokerId <= Integer.MAX_VALUE)
        .map(Long::intValue)
        .toList();
  }

  /** Returns a request to {@code broker}. Its id is the record's offset, which never repeats. */
  public static ConfigRecord createRequest(MetadataView image, Broker broker) {
    return STORE.createRecord(
        Integer.toString(broker.id()), broker.epoch() + " " + image.endOffset());
  }

  public static ConfigRecord createRemoval(int brokerId) {
    return STORE.createRecord(Integer.toString(brokerId), null);
  }
}
