package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader commits on an acknowledgement that a wiped voter forgot, during that voter's survey. */
public class ForgottenAcknowledgementTest {
  /** Long enough for a follower to suspect the leader and send its log end in a pre-vote. */
  private static final int SUSPICION_MS = 1000;

  /**
   * Returns the safety violation of the history among five, or an empty string, for a planted bug.
   * Among three, the leader syncs the record before it stores the wiped voter's generation.
   */
  public static final class History implements Supplier<String> {
    @Override
    public String get() {
      try {
        loseDiskOfLeaderAmongFive(/* isHolderSilent= */ true);
        return "";
      } catch (SafetyViolation e) {
        return e.getMessage();
      }
    }
  }

  @Test
  void recordSurvivesPowerLossOnLeaderThatHadNotSyncedIt() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    quorum.runFor(SUSPICION_MS);
    QuorumNode leader = quorum.getLeader();
    leader.getMachine().stallDisk(2 * SUSPICION_MS);
    QuorumNode holder = commitOnForgottenAcknowledgement(quorum);

    holder.kill();
    leader.losePower();
    quorum.network.heal();
    leader.start();

    LostDiskTest.assertNoElectionUntilRestart(quorum, holder);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordSurvivesLossOfLeadersDiskAmongFive(boolean isHolderSilent) {
    loseDiskOfLeaderAmongFive(isHolderSilent);
  }

  /**
   * If {@code isHolderSilent}, the wiped voter keeps the holder's log end from before the commit.
   */
  private static void loseDiskOfLeaderAmongFive(boolean isHolderSilent) {
    var quorum = new ScriptedQuorum(ClusterSpec.create(5));
    quorum.runFor(SUSPICION_MS);
    QuorumNode leader = quorum.getLeader();
    int wipedId = quorum.getFollowers().getFirst().getId();
    QuorumNode holder = commitOnForgottenAcknowledgement(quorum);

    quorum.network.block(message ->
        isHolderSilent
            && message.sourceId() == wipedId
            && message.destinationId() == holder.getId());
    leader.reformat(true);
    // The Fetch requests whose responses are blocked must time out.
    quorum.runFor(3000);
    quorum.network.heal();
    quorum.network.block(message ->
        isHolderSilent
            && message.sourceId() == holder.getId()
            && message.destinationId() == wipedId);
    quorum.network.block(
        message -> message.body() instanceof VoteRequest && message.sourceId() == holder.getId());
    leader.start();
    quorum.waitUntil(() -> leader.getView().recoveryPhase() == RecoveryPhase.CATCHING_UP);
    holder.kill();

    LostDiskTest.assertNoElectionUntilRestart(quorum, holder);
  }

  @Test
  void wipedVoterThatCannotFetchDoesNotDeposeLeader() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3));
    QuorumNode wiped = quorum.getFollowers().getFirst();
    int epoch = quorum.getEpoch();

    wipeAndBlockAcknowledgements(quorum, wiped);
    quorum.runFor(20_000);

    assertThat(wiped.getView().recoveryPhase()).isEqualTo(RecoveryPhase.CATCHING_UP);
    assertThat(quorum.getEpoch()).isEqualTo(epoch);
  }

  @Test
  void restoredVoterDoesNotDeposeLeaderThatItsVoterSetLacks() {
    var quorum = new ScriptedQuorum(ClusterSpec.create(3).withDynamicVoters(1, false));
    QuorumNode restored = quorum.getFollowers().getFirst();
    QuorumNode added = quorum.cluster.getNode(4);
    quorum.waitForConvergence();
    MemoryDisk.Backup backup = restored.createBackup(QuorumNode.METADATA_DIRECTORY);
    quorum.runFor(100);
    quorum.call(quorum.getLeader(), AdminRequests.buildAddition(added), AddRaftVoterResponse.class);
    quorum.call(
        quorum.getLeader(),
        AdminRequests.buildTransfer(quorum.getEpoch(), added.getId()),
        EndQuorumEpochResponse.class);
    quorum.waitUntil(() -> added.equals(quorum.cluster.findLeader()));
    quorum.waitForConvergence();
    int epoch = quorum.getEpoch();

    restored.restore(backup);
    quorum.network.block(message ->
        message.sourceId() == added.getId() && message.destinationId() == restored.getId());
    restored.start();
    quorum.runFor(20_000);

    assertThat(restored.getView().voterSet().contains(added.getKey())).isFalse();
    assertThat(quorum.getEpoch()).isEqualTo(epoch);
  }

  /** Returns the only follower that holds the committed record. */
  private static QuorumNode commitOnForgottenAcknowledgement(ScriptedQuorum quorum) {
    QuorumNode leader = quorum.getLeader();
    List<QuorumNode> followers = quorum.getFollowers();
    List<SimulatedNetwork.BlockRule> blockedLinks =
        followers.stream()
            .skip(1)
            .map(follower ->
                quorum.network.block(message ->
                    message.sourceId() == leader.getId()
                        && message.destinationId() == follower.getId()))
            .toList();
    // Only the wiped voter receives pre-votes, so the others elect no successor.
    quorum.network.block(message ->
        message.body() instanceof VoteRequest
            && message.destinationId() != followers.getFirst().getId());
    long commitOffset = quorum.getCommitOffset();
    quorum.appendRecord(leader);
    quorum.runFor(20);
    wipeAndBlockAcknowledgements(quorum, followers.getFirst());
    quorum.runFor(SUSPICION_MS);
    assertThat(quorum.getCommitOffset()).isEqualTo(commitOffset);

    quorum.network.unblock(blockedLinks.getLast());
    quorum.runFor(20);

    assertThat(quorum.getCommitOffset()).isGreaterThan(commitOffset);
    return followers.getLast();
  }

  private static void wipeAndBlockAcknowledgements(ScriptedQuorum quorum, QuorumNode voter) {
    voter.reformat(true);
    // An anonymous Fetch during the survey could otherwise copy the whole log.
    quorum.network.block(message ->
        message.sourceId() == voter.getId()
            && message.body() instanceof FetchRequest fetch
            && (fetch.maxWaitMs() > 0 || fetch.getSenderId() == voter.getId()));
    voter.start();
  }
}
