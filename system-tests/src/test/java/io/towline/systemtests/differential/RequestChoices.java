package io.towline.systemtests.differential;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Random choices for one request. With equal seeds and equal metadata, two controllers get equal
 * requests, each with its own topic ids and broker epochs.
 */
final class RequestChoices {
  /** The high half of every id that the test chooses itself. */
  static final long CHOSEN_ID_HIGH = 77;

  static final int FIRST_BROKER_ID = 101;
  static final int BROKER_COUNT = 5;

  final Random random;
  final ControllerUnderTest controller;
  final MetadataImage image;

  RequestChoices(long seed, ControllerUnderTest controller) {
    this.random = new Random(seed);
    this.controller = controller;
    this.image = controller.getImage();
  }

  /** Returns true about once in {@code count} calls. */
  boolean isOneIn(int count) {
    return random.nextInt(count) == 0;
  }

  @SafeVarargs
  final <T> T pick(T... values) {
    return values[random.nextInt(values.length)];
  }

  <T> T pickFrom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  /** Returns {@code valid} most of the time, else one of {@code unusual}. */
  @SafeVarargs
  final <T> T pickMostly(T valid, T... unusual) {
    return isOneIn(12) ? unusual[random.nextInt(unusual.length)] : valid;
  }

  byte pickCode(int... codes) {
    return (byte) codes[random.nextInt(codes.length)];
  }

  /** Returns one item most of the time, else up to three. */
  <T> List<T> generateList(Supplier<T> item) {
    return Stream.generate(item).limit(isOneIn(3) ? random.nextInt(4) : 1).toList();
  }

  int pickBrokerId() {
    return pickMostly(FIRST_BROKER_ID + random.nextInt(BROKER_COUNT), 999);
  }

  long pickEpoch(int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return broker == null ? -1 : broker.epoch() + (isOneIn(30) ? 1 : 0);
  }

  int[] pickReplicas(int count) {
    int[] replicas =
        random
            .ints(FIRST_BROKER_ID, FIRST_BROKER_ID + BROKER_COUNT)
            .distinct()
            .limit(Math.min(count, BROKER_COUNT))
            .toArray();
    return isOneIn(30) ? pick(new int[0], new int[] {101, 101}, new int[] {101, 999}) : replicas;
  }

  String pickTopicName() {
    return pickMostly(
        pick("orders", "scans", "a.b", "a_b", "events"),
        "",
        "..",
        "no spaces",
        "__cluster_metadata",
        "missing");
  }

  Uuid getTopicId(String name) {
    Topic topic = image.getTopic(name);
    return topic == null ? new Uuid(CHOSEN_ID_HIGH, 1) : topic.id();
  }

  int pickPartitionIndex(String topicName) {
    Topic topic = image.getTopic(topicName);
    return pickMostly(random.nextInt(topic == null ? 1 : topic.partitionCount()), -1, 50);
  }

  Uuid pickDirectory(int brokerId) {
    return getDirectory(brokerId, random.nextInt(3));
  }

  static Uuid getDirectory(int brokerId, int index) {
    return new Uuid(CHOSEN_ID_HIGH, brokerId * 10L + index);
  }

  /** Returns a call as a node makes it, in the newest version most of the time. */
  Call callDirectly(Request<?> request) {
    Api<?, ?> api = Api.forRequest(request);
    return new Call(
        request,
        isOneIn(4) ? random.nextInt(api.minVersion(), api.maxVersion() + 1) : api.maxVersion(),
        null);
  }

  /** Returns a call as a client makes it: directly, or forwarded for one of several users. */
  Call callAsClient(Request<?> request) {
    return new Call(
        request,
        callDirectly(request).version(),
        isOneIn(8) ? pick("alice", "bob") : pick(null, ControllerUnderTest.SUPER_USER));
  }
}
