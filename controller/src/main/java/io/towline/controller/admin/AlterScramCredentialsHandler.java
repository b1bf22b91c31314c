package io.towline.controller.admin;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.operation.RequestItems;
import io.towline.metadata.MetadataView;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.sasl.Scram;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.AlterUserScramCredentialsRequest;
import io.towline.protocol.message.admin.AlterUserScramCredentialsRequest.Deletion;
import io.towline.protocol.message.admin.AlterUserScramCredentialsRequest.Upsertion;
import io.towline.protocol.message.admin.AlterUserScramCredentialsResponse;
import io.towline.protocol.message.admin.AlterUserScramCredentialsResponse.Result;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.RemoveUserScramCredentialRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** Sets and removes SCRAM credentials. The salted password itself is never stored. */
final class AlterScramCredentialsHandler
    implements RequestHandler<AlterUserScramCredentialsRequest, AlterUserScramCredentialsResponse> {
  /** One deletion or upsertion; {@code createRecord} validates it. */
  private record Change(String userName, Function<MetadataView, MetadataRecord> createRecord) {}

  @Override
  public Class<AlterUserScramCredentialsRequest> getRequestType() {
    return AlterUserScramCredentialsRequest.class;
  }

  @Override
  public AlterUserScramCredentialsResponse handle(
      AlterUserScramCredentialsRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER);
    List<Result> results = new ArrayList<>();
    for (List<Change> group : groupByUser(request)) {
      String userName = group.getFirst().userName();
      try {
        MetadataRecord record = group.getFirst().createRecord().apply(changes.getImage());
        if (group.size() > 1) {
          throw new ApiException(
              ErrorCode.DUPLICATE_RESOURCE,
              "A request may change only one credential of each user.");
        }
        changes.append(record);
        results.add(new Result(userName, ErrorCode.NONE.code(), null));
      } catch (ApiException e) {
        results.add(new Result(userName, e.error().code(), e.getMessage()));
      }
    }
    return new AlterUserScramCredentialsResponse(0, results);
  }

  private static Collection<List<Change>> groupByUser(AlterUserScramCredentialsRequest request) {
    List<Change> items = new ArrayList<>();
    request
        .deletions()
        .forEach(deletion ->
            items.add(new Change(deletion.name(), image -> createRemoval(deletion, image))));
    request
        .upsertions()
        .forEach(upsertion ->
            items.add(new Change(upsertion.name(), image -> createCredential(upsertion, image))));
    return RequestItems.groupByKey(items, Change::userName);
  }

  private static MetadataRecord createRemoval(Deletion deletion, MetadataView image) {
    validateKey(deletion.name(), deletion.mechanism(), image);
    if (image.credentials().getScramCredential(deletion.name(), deletion.mechanism()) == null) {
      throw new ApiException(
          ErrorCode.RESOURCE_NOT_FOUND, "The user has no credential for this mechanism.");
    }
    return new RemoveUserScramCredentialRecord(deletion.name(), deletion.mechanism());
  }

  private static MetadataRecord createCredential(Upsertion upsertion, MetadataView image) {
    Scram scram = validateKey(upsertion.name(), upsertion.mechanism(), image);
    if (upsertion.iterations() < Scram.MIN_ITERATIONS
        || upsertion.iterations() > Scram.MAX_ITERATIONS) {
      throw new ApiException(
          ErrorCode.UNACCEPTABLE_CREDENTIAL,
          "iterations=%d is outside the range %d to %d."
              .formatted(upsertion.iterations(), Scram.MIN_ITERATIONS, Scram.MAX_ITERATIONS));
    }
    if (upsertion.saltedPassword().length == 0) {
      throw new ApiException(
          ErrorCode.UNACCEPTABLE_CREDENTIAL, "saltedPassword must not be empty.");
    }
    CredentialStore.ScramKeys keys =
        scram.deriveKeys(upsertion.saltedPassword(), upsertion.salt(), upsertion.iterations());
    return new UserScramCredentialRecord(
        upsertion.name(),
        upsertion.mechanism(),
        keys.salt(),
        keys.storedKey(),
        keys.serverKey(),
        keys.iterations());
  }

  private static Scram validateKey(String userName, byte mechanism, MetadataView image) {
    Lookups.requireSupport(image, MetadataVersion::supportsScram, "SCRAM credentials");
    if (userName.isEmpty()) {
      throw new ApiException(ErrorCode.UNACCEPTABLE_CREDENTIAL, "The user name must not be empty.");
    }
    return switch (mechanism) {
      case 1 -> new Scram(256);
      case 2 -> new Scram(512);
      default ->
          throw new ApiException(
              ErrorCode.UNSUPPORTED_SASL_MECHANISM,
              "Unknown SCRAM mechanism %d.".formatted(mechanism));
    };
  }
}
