package io.towline.protocol.extension;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class QuorumSignalsTest {
  private static final Uuid DIRECTORY_ID = new Uuid(5, -6);
  private static final FetchRequest PROBE =
      new FetchRequestBuilder()
          .setTopics(
              List.of(
                  new FetchRequest.Topic(
                      "",
                      Uuid.METADATA_TOPIC_ID,
                      List.of(new FetchRequestBuilder.Partition().build()))))
          .build();
  private static final FetchResponse RESPONSE =
      new FetchResponseBuilder()
          .setResponses(
              List.of(
                  new FetchResponse.Topic(
                      "",
                      Uuid.METADATA_TOPIC_ID,
                      List.of(new FetchResponseBuilder.Partition().build()))))
          .setNodeEndpoints(List.of(new FetchResponse.NodeEndpoint(1, "leader", 9093, null)))
          .build();

  @Test
  void readsAGenerationReportAfterEncoding() {
    for (GenerationReport report :
        List.of(
            new GenerationReport(3, DIRECTORY_ID, 0, null),
            new GenerationReport(
                3, DIRECTORY_ID, 77, InetSocketAddress.createUnresolved("::1", 9093)))) {
      assertThat(GenerationReport.read(transmitRequest(report.encode(PROBE)))).isEqualTo(report);
    }
    assertThat(GenerationReport.read(PROBE)).isNull();
  }

  @Test
  void readsTheCommittedVotersAfterEncoding() {
    var report = new CommittedVotersReport(Long.MAX_VALUE, 1234, 9);
    FetchRequest request =
        new FetchRequestBuilder(PROBE).setForgottenTopicsData(report.encode()).build();

    assertThat(CommittedVotersReport.read(transmitRequest(request))).isEqualTo(report);
    assertThat(CommittedVotersReport.read(PROBE)).isNull();
  }

  @Test
  void readsAControllerReportAfterEncoding() {
    var api = Api.forRequest(PROBE);
    var codec = api.responseCodec();
    for (ControllerReport.Generations generations :
        List.of(
            ControllerReport.Generations.NONE,
            new ControllerReport.Generations(11, 12, Map.of(2, 11L, 3, 12L)))) {
      var report =
          new ControllerReport(
              2,
              DIRECTORY_ID,
              8,
              new FetchResponse.DivergingEpoch(7, 500),
              99,
              List.of(new ControllerReport.Voter(1, new Uuid(1, 2), "leader", 9093)),
              generations);
      var bytes = codec.encode(report.encode(RESPONSE), api.maxVersion());

      assertThat(ControllerReport.read(codec.decode(bytes, api.maxVersion()))).isEqualTo(report);
    }
  }

  private static FetchRequest transmitRequest(FetchRequest request) {
    var api = Api.forRequest(request);
    var codec = api.requestCodec();
    return (FetchRequest) codec.decode(codec.encode(request, api.maxVersion()), api.maxVersion());
  }
}
