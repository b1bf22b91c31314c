package io.towline.broker.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.ScriptedLink;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.node.IncarnationIds;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.common.EnvelopeResponse;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.record.RecordBatch;
import java.net.InetAddress;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownForwardingBugsTest {
  private final ScriptedLink link = new ScriptedLink();

  // journal/bug-U-7-resend-after-rollback.md
  @Test
  void doesNotResendAfterARefusalByAStockLeaderThatHasNotRegistered() {
    var applier = new MetadataApplier(_ -> {});
    var forwarder = new Forwarder(link, 101, applier);
    // Stock leads as node 1, whose latest committed registration is that of its Towline
    // predecessor.
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new FeatureLevelRecord("metadata.version", MetadataVersion.LATEST.level()));
    builder.replay(
        new RegisterControllerRecord(
            1, IncarnationIds.generate(new SplittableRandom(1)), false, List.of(), List.of()));
    RecordBatch batch =
        RecordBatch.wrap(
            MetadataBatchBuilder.encode(List.of(new NoOpRecord()), MetadataVersion.LATEST, 0));
    batch.setBaseOffset(0);
    batch.setLeaderEpoch(1);
    MetadataImage image = builder.build().withEndOffset(batch.endOffset());
    forwarder.getLogListener().handleReplay(List.of(batch), image);
    applier.handleUpdate(new MetadataUpdate(image, 0, true));

    var deletion =
        new DeleteTopicsRequest(
            List.of(new DeleteTopicsRequest.Topic("orders", Uuid.ZERO)), List.of(), 0);
    var api = Api.forRequest(deletion);
    var frame = new WireWriter();
    api.writeRequest(frame, api.maxVersion(), 1, "client", deletion);
    var caller =
        new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED);
    assertThat(forwarder.relayRequest(deletion, api.maxVersion(), frame.toBuffer(), caller))
        .isNotDone();
    List<ScriptedLink.Sent> envelopes = takeEnvelopes();
    assertThat(envelopes).hasSize(1);
    envelopes
        .getFirst()
        .response()
        .complete(new EnvelopeResponse(null, ErrorCode.NOT_CONTROLLER.code()));
    List<ScriptedLink.Sent> resent = takeEnvelopes();

    assertThatThrownBy(() -> assertThat(resent).isEmpty()).isInstanceOf(AssertionError.class);
  }

  private List<ScriptedLink.Sent> takeEnvelopes() {
    return link.takeRequests(300).stream()
        .filter(sent -> sent.request() instanceof EnvelopeRequest)
        .toList();
  }
}
