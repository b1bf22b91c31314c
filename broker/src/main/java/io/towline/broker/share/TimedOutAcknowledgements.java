package io.towline.broker.share;

import io.towline.protocol.message.share.AcknowledgementBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The acknowledgements that a share partition has applied, but answered with a retriable error
 * because they were not stored in time. Their retry finds the locks gone.
 */
final class TimedOutAcknowledgements {
  /** A client retries at once, and only the acknowledgements of a fetch can come between. */
  private static final int MAX_COUNT_PER_MEMBER = 4;

  private final Map<String, Deque<List<AcknowledgementBatch>>> requestsByMember = new HashMap<>();

  void addRequest(String memberId, List<AcknowledgementBatch> batches) {
    Deque<List<AcknowledgementBatch>> requests =
        requestsByMember.computeIfAbsent(memberId, _ -> new ArrayDeque<>());
    requests.add(batches);
    if (requests.size() > MAX_COUNT_PER_MEMBER) {
      requests.removeFirst();
    }
  }

  /** Returns whether {@code batches} repeat a request of the member, and forgets that request. */
  boolean removeRequest(String memberId, List<AcknowledgementBatch> batches) {
    Deque<List<AcknowledgementBatch>> requests = requestsByMember.get(memberId);
    return requests != null && requests.removeIf(request -> areEqual(request, batches));
  }

  void removeMember(String memberId) {
    requestsByMember.remove(memberId);
  }

  /** Returns the parts of {@code batches} that renew a lock. */
  static List<AcknowledgementBatch> extractRenewals(List<AcknowledgementBatch> batches) {
    var renewals = new ArrayList<AcknowledgementBatch>();
    for (AcknowledgementBatch batch : batches) {
      byte[] types = batch.types();
      for (int index = 0; index < types.length; index++) {
        if (types[index] == AcknowledgementBatch.RENEW) {
          long offset = batch.firstOffset() + index;
          renewals.add(
              new AcknowledgementBatch(
                  offset,
                  types.length == 1 ? batch.lastOffset() : offset,
                  new byte[] {AcknowledgementBatch.RENEW}));
        }
      }
    }
    return renewals;
  }

  private static boolean areEqual(
      List<AcknowledgementBatch> left, List<AcknowledgementBatch> right) {
    return left.size() == right.size()
        && IntStream.range(0, left.size())
            .allMatch(index ->
                left.get(index).firstOffset() == right.get(index).firstOffset()
                    && left.get(index).lastOffset() == right.get(index).lastOffset()
                    && Arrays.equals(left.get(index).types(), right.get(index).types()));
  }
}
