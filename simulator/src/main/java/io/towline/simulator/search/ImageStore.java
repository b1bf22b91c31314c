package io.towline.simulator.search;

import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.RaftStore;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.model.Witness;
import io.towline.simulator.check.SafetyViolation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A store without snapshots, whose content is a {@link DiskImage}. */
final class ImageStore implements RaftStore {
  private static final String NO_SNAPSHOTS = "The search creates no snapshot";

  private DiskImage image;

  ImageStore(DiskImage image) {
    this.image = image;
  }

  DiskImage getImage() {
    return image;
  }

  @Override
  public void writeElection(ElectionState election, short kraftVersion, VoterSet voterSet) {
    image = new DiskImage(election, image.batches(), image.generations(), image.witness());
  }

  @Override
  public void append(ByteBuffer batches) {
    var all = new ArrayList<>(image.batches());
    int position = batches.position();
    for (RecordBatch batch : RecordBatch.split(batches)) {
      all.add(batches.slice(position, batch.sizeBytes()));
      position += batch.sizeBytes();
    }
    setBatches(all);
  }

  @Override
  public void truncate(long endOffset) {
    setBatches(
        image.batches().stream()
            .filter(batch -> RecordBatch.wrap(batch).endOffset() <= endOffset)
            .toList());
  }

  @Override
  public void copyLog(long fromOffset, int epoch) {
    throw new UnsupportedOperationException("The search has no forced recovery");
  }

  @Override
  public void syncLog() {
    // No fault interrupts a group of disk tasks, so each append is already durable.
  }

  @Override
  public ByteBuffer readLog(long fromOffset, long toOffset, int maxBytes) {
    return image.batches().stream()
        .filter(batch -> RecordBatch.wrap(batch).endOffset() > fromOffset)
        .findFirst()
        .orElseThrow()
        .duplicate();
  }

  @Override
  public ByteBuffer readSnapshot(LogPosition id, long position, int maxBytes) {
    throw new UnsupportedOperationException(NO_SNAPSHOTS);
  }

  @Override
  public void writeSnapshotChunk(LogPosition id, long position, ByteBuffer bytes) {
    throw new UnsupportedOperationException(NO_SNAPSHOTS);
  }

  @Override
  public void installSnapshot(LogPosition id) {
    throw new UnsupportedOperationException(NO_SNAPSHOTS);
  }

  @Override
  public long applyRetention(long wallClockMs) {
    return 0;
  }

  @Override
  public void writeMark(LogMark mark, LogPosition position) {
    // A static voter writes it only before it halts.
    throw new SafetyViolation("Durable: a leader lacks the committed " + position);
  }

  @Override
  public void writeCommittedVoters(CommittedVoters voters) {
    throw new UnsupportedOperationException("The search has only static voters");
  }

  @Override
  public void writeGenerations(Map<Integer, Long> generations) {
    image = new DiskImage(image.election(), image.batches(), generations, image.witness());
  }

  @Override
  public void writeWitness(Witness witness) {
    image = image.withWitness(witness);
  }

  private void setBatches(List<ByteBuffer> batches) {
    image = new DiskImage(image.election(), batches, image.generations(), image.witness());
  }
}
