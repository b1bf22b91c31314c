package io.towline.network;

import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How a broker wraps a client's request and identity for the active controller. */
public final class Envelopes {
  private static final short PRINCIPAL_VERSION = 0;

  private static final Set<ApiKey> FORWARDABLE_APIS =
      EnumSet.of(
          ApiKey.CREATE_TOPICS,
          ApiKey.DELETE_TOPICS,
          ApiKey.CREATE_ACLS,
          ApiKey.DELETE_ACLS,
          ApiKey.ALTER_CONFIGS,
          ApiKey.CREATE_PARTITIONS,
          ApiKey.CREATE_DELEGATION_TOKEN,
          ApiKey.RENEW_DELEGATION_TOKEN,
          ApiKey.EXPIRE_DELEGATION_TOKEN,
          ApiKey.ELECT_LEADERS,
          ApiKey.INCREMENTAL_ALTER_CONFIGS,
          ApiKey.ALTER_PARTITION_REASSIGNMENTS,
          ApiKey.LIST_PARTITION_REASSIGNMENTS,
          ApiKey.ALTER_CLIENT_QUOTAS,
          ApiKey.ALTER_USER_SCRAM_CREDENTIALS,
          ApiKey.DESCRIBE_QUORUM,
          ApiKey.UPDATE_FEATURES,
          ApiKey.UNREGISTER_BROKER,
          ApiKey.ALLOCATE_PRODUCER_IDS,
          ApiKey.ADD_RAFT_VOTER,
          ApiKey.REMOVE_RAFT_VOTER,
          ApiKey.UNREGISTER_CONTROLLER);

  private Envelopes() {}

  public static boolean isForwardable(ApiKey api) {
    return FORWARDABLE_APIS.contains(api);
  }

  /**
   * Returns whether {@code request} changes nothing, so that it may execute any number of times.
   */
  public static boolean isReadOnly(Request<?> request) {
    return switch (request) {
      case DescribeQuorumRequest _, ListPartitionReassignmentsRequest _ -> true;
      case CreateTopicsRequest change -> change.validateOnly();
      case CreatePartitionsRequest change -> change.validateOnly();
      case AlterConfigsRequest change -> change.validateOnly();
      case IncrementalAlterConfigsRequest change -> change.validateOnly();
      case AlterClientQuotasRequest change -> change.validateOnly();
      case UpdateFeaturesRequest change -> change.validateOnly();
      default -> false;
    };
  }

  /** Wraps {@code frame}, a request's header and body, on behalf of {@code caller}. */
  public static EnvelopeRequest wrap(ByteBuffer frame, Caller caller) {
    return new EnvelopeRequest(
        copyBytes(frame), serializePrincipal(caller), caller.address().getAddress());
  }

  /**
   * Returns null if a plug-in cannot serialize the principal, which the controller then refuses.
   */
  private static byte @Nullable [] serializePrincipal(Caller caller) {
    if (caller.builtPrincipal() != null) {
      return caller.builtPrincipal().serialized();
    }
    var writer = new WireWriter();
    writer.writeShort(PRINCIPAL_VERSION);
    writer.writeString(caller.principal().type(), true);
    writer.writeString(caller.principal().name(), true);
    writer.writeBoolean(caller.principal().tokenAuthenticated());
    writer.writeUnsignedVarint(0); // No tagged fields.
    return copyBytes(writer.toBuffer());
  }

  /** Returns the forwarded identity, or throws {@link ApiException} with the envelope's error. */
  public static Caller readCaller(
      EnvelopeRequest envelope,
      Authorizer authorizer,
      PrincipalBuilder.@Nullable BuiltPrincipal built) {
    Principal principal =
        built != null ? built.principal() : readPrincipal(envelope.requestPrincipal());
    try {
      return new Caller(
          principal, InetAddress.getByAddress(envelope.clientHostAddress()), authorizer, built);
    } catch (UnknownHostException e) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "clientHostAddress is invalid: " + e.getMessage());
    }
  }

  private static Principal readPrincipal(byte @Nullable [] bytes) {
    try {
      var reader = new WireReader(ByteBuffer.wrap(bytes == null ? new byte[0] : bytes));
      short version = reader.readShort();
      if (version != PRINCIPAL_VERSION) {
        throw new MalformedInputException("version=" + version);
      }
      return new Principal(reader.readString(true), reader.readString(true), reader.readBoolean());
    } catch (MalformedInputException e) {
      throw new ApiException(
          ErrorCode.PRINCIPAL_DESERIALIZATION_FAILURE,
          "requestPrincipal is invalid: " + e.getMessage());
    }
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }
}
