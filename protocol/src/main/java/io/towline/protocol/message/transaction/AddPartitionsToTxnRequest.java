package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Adds partitions to transactions. Clients send versions up to 3, and brokers the later ones. */
@Schema(api = ApiKey.ADD_PARTITIONS_TO_TXN, maxVersion = 5, flexibleSince = 3)
public record AddPartitionsToTxnRequest(
    @Field(since = 4) List<Transaction> transactions,
    @Field(until = 3) String v3AndBelowTransactionalId,
    @Field(until = 3) long v3AndBelowProducerId,
    @Field(until = 3) short v3AndBelowProducerEpoch,
    @Field(until = 3) List<Topic> v3AndBelowTopics)
    implements Request<AddPartitionsToTxnResponse> {
  /** The partitions of one producer. With {@code verifyOnly}, they must have been added before. */
  public record Transaction(
      String transactionalId,
      long producerId,
      short producerEpoch,
      boolean verifyOnly,
      List<Topic> topics) {}

  /** Partitions of one topic. */
  public record Topic(String name, int[] partitions) {}
}
