package io.towline.raft.fanout;

/** What the fan-out remembers about one observer's connection, which has one request at a time. */
final class ObserverSession {
  final ObserverLoop loop;

  /** Before Fetch v18 a request does not say which high watermark its sender has. */
  volatile long lastSentHighWatermark = -1;

  /** The offset of the last valid Fetch; -1 while the observer is not following the tail. */
  volatile long fetchOffset = -1;

  /** When the observer's last request was answered; {@link Long#MAX_VALUE} while it is pending. */
  volatile long answeredMs = Long.MAX_VALUE;

  ObserverSession(ObserverLoop loop) {
    this.loop = loop;
  }
}
