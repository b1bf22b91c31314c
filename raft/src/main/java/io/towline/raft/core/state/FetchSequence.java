package io.towline.raft.core.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Derives from one voter's Fetch requests the latest confirmation round in which it followed the
 * leader. A voter builds a Fetch after the response to its previous one, or else on a new
 * connection. The exception is the second on a connection: the first may have been a search for the
 * leader, which runs concurrently.
 */
public final class FetchSequence {
  private @Nullable Object connection;
  private boolean isFirstOnConnection = true;
  private long answeredRound;
  private long confirmedRound;

  public void recordRequest(@Nullable Object requestConnection) {
    isFirstOnConnection = requestConnection == null || !requestConnection.equals(connection);
    connection = requestConnection;
    if (isFirstOnConnection) {
      answeredRound = confirmedRound;
    } else {
      confirmedRound = answeredRound;
    }
  }

  /** Records a response that is sent after {@code round} has begun. */
  public void recordResponse(@Nullable Object requestConnection, long round) {
    if (!isFirstOnConnection && Objects.equals(requestConnection, connection)) {
      answeredRound = round;
    }
  }

  public long getConfirmedRound() {
    return confirmedRound;
  }
}
