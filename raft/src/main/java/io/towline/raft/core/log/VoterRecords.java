package io.towline.raft.core.log;

import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.KRaftVersionRecord;
import io.towline.protocol.control.VotersRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import java.util.List;

/** Converts between voter sets and the control records that carry them. */
public final class VoterRecords {
  private VoterRecords() {}

  public static VotersRecord toRecord(VoterSet voterSet) {
    return new VotersRecord(
        (short) 0, voterSet.voters().stream().map(VoterRecords::toRecordVoter).toList());
  }

  public static VoterSet toVoterSet(VotersRecord record) {
    return new VoterSet(record.voters().stream().map(VoterRecords::toVoter).toList());
  }

  /** Returns the records that make a log or snapshot dynamic, with {@code voterSet}. */
  public static List<ControlRecord> createDynamicRecords(VoterSet voterSet) {
    return List.of(new KRaftVersionRecord((short) 0, (short) 1), toRecord(voterSet));
  }

  /**
   * Returns {@code history} after the records of a control batch, which all take effect at {@code
   * offset}.
   */
  public static VoterHistory apply(VoterHistory history, RecordBatch batch, long offset) {
    short kraftVersion = history.kraftVersion();
    VoterSet voterSet = null;
    for (ControlRecord record : ControlRecords.readBatch(batch)) {
      if (record instanceof KRaftVersionRecord versionRecord) {
        kraftVersion = versionRecord.kRaftVersion();
      } else if (record instanceof VotersRecord votersRecord) {
        voterSet = toVoterSet(votersRecord);
      }
    }
    // A bootstrap snapshot without voters says nothing about the quorum that its node joins.
    if (voterSet == null && (kraftVersion == history.kraftVersion() || batch.leaderEpoch() == 0)) {
      return history;
    }
    return new VoterHistory(
        offset, kraftVersion, voterSet == null ? history.voterSet() : voterSet, history);
  }

  private static VotersRecord.Voter toRecordVoter(Voter voter) {
    return new VotersRecord.Voter(
        voter.nodeId(),
        voter.key().directoryId(),
        voter.endpoints().stream()
            .map(e -> new VotersRecord.Endpoint(e.listenerName(), e.host(), e.port()))
            .toList(),
        new VotersRecord.KRaftVersionFeature(voter.minKraftVersion(), voter.maxKraftVersion()));
  }

  private static Voter toVoter(VotersRecord.Voter voter) {
    return new Voter(
        new ReplicaKey(voter.voterId(), voter.voterDirectoryId()),
        voter.endpoints().stream()
            .map(e -> new RaftEndpoint(e.name(), e.host(), e.port()))
            .toList(),
        voter.kRaftVersionFeature().minSupportedVersion(),
        voter.kRaftVersionFeature().maxSupportedVersion());
  }
}
