package io.towline.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.history.Event;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.Setup;
import io.towline.testkit.history.Event.ShareAcknowledgement;
import io.towline.testkit.history.Event.ShareDelivery;
import io.towline.testkit.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each test appends events to a history in which one member holds offset 0 from time 10 to 50. */
class ShareCheckTest {
  private static final String PARTITION = "plain-0";
  private static final ShareDelivery DELIVERY = new ShareDelivery("first", PARTITION, 0, 0, 10);

  @Test
  void acceptsDeliveriesThatOverlapTheRequests() {
    assertThat(findViolatedRules(createDelivery(0, 5, 20), createDelivery(0, 55, 70))).isEmpty();
  }

  @Test
  void rejectsADeliveryAfterAConfirmedAcknowledgement() {
    assertThat(findViolatedRules(createDelivery(0, 61, 70)))
        .containsExactly("no redelivery after a confirmed acknowledgement");
  }

  @Test
  void rejectsASecondHolder() {
    String rule = "one share consumer holds a record";
    assertThat(findViolatedRules(createDelivery(0, 20, 30))).containsExactly(rule);
    ShareDelivery overlapping = createDelivery(0, 5, 20);
    assertThat(
            findViolatedRules(
                overlapping, new ShareAcknowledgement(overlapping, true, true, 30, 40)))
        .containsExactly(rule);
  }

  @Test
  void rejectsARecordThatNoMemberAcceptedOrRejected() {
    String rule = "a share group skips no record";
    ShareDelivery delivery = createDelivery(1, 0, 10);
    assertThat(findViolatedRules(createFinalRecord(1))).containsExactly(rule);
    assertThat(
            findViolatedRules(
                createFinalRecord(1),
                delivery,
                new ShareAcknowledgement(delivery, /* isFinal= */ false, true, 20, 30)))
        .containsExactly(rule);
  }

  private static ShareDelivery createDelivery(long offset, long startMicros, long endMicros) {
    return new ShareDelivery("second", PARTITION, offset, startMicros, endMicros);
  }

  private static Consumed createFinalRecord(long offset) {
    return new Consumed(Consumed.FINAL_READER, PARTITION, offset, 0, 0, offset, "key", false);
  }

  private static Set<String> findViolatedRules(Event... addedEvents) {
    var events =
        new ArrayList<Event>(
            List.of(
                new Setup(Set.of(), Set.of(101), Set.of()),
                DELIVERY,
                new ShareAcknowledgement(DELIVERY, true, true, 50, 60),
                createFinalRecord(0)));
    events.addAll(List.of(addedEvents));
    var report = new Report();
    ShareCheck.checkHistory(new History(events), report);
    return report.getViolatedRules();
  }
}
