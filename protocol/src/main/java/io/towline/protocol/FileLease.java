package io.towline.protocol;

/** A region of a log's file that stays open until {@link #release}. Thread-safe. */
public interface FileLease {
  Records.File region();

  /** Returns false once the region may hold other bytes than when it was leased. */
  boolean isValid();

  /** Whether the file was deleted or replaced, so that this lease keeps its disk space in use. */
  boolean isObsolete();

  void release();
}
