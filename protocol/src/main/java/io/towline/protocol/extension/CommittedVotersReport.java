package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The voters that the sender of a quorum Fetch has committed at one log position. The quorum has no
 * fetch sessions, so stock ignores {@code forgottenTopicsData}, which carries them.
 */
public record CommittedVotersReport(long keysHash, long endOffset, int epoch) {
  /** Returns null if {@code request} has no report. */
  public static @Nullable CommittedVotersReport read(FetchRequest request) {
    List<FetchRequest.ForgottenTopic> entries = request.forgottenTopicsData();
    if (entries.size() != 1 || entries.getFirst().partitions().length != 1) {
      return null;
    }
    Uuid fields = entries.getFirst().topicId();
    return new CommittedVotersReport(
        fields.high(), fields.low(), entries.getFirst().partitions()[0]);
  }

  /** Returns the value of {@code forgottenTopicsData}. */
  public List<FetchRequest.ForgottenTopic> encode() {
    return List.of(
        new FetchRequest.ForgottenTopic("", new Uuid(keysHash, endOffset), new int[] {epoch}));
  }
}
