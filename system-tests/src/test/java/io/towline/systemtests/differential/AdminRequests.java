package io.towline.systemtests.differential;

import io.towline.metadata.feature.Feature;
import io.towline.network.Authorizer;
import io.towline.protocol.Request;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.AlterUserScramCredentialsRequest;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.CreateDelegationTokenRequest;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.DescribeAclsRequest;
import io.towline.protocol.message.admin.ExpireDelegationTokenRequest;
import io.towline.protocol.message.admin.RenewDelegationTokenRequest;
import io.towline.protocol.message.admin.TokenPrincipal;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.List;
import java.util.function.Supplier;

/** Generates requests about ACLs, quotas, credentials and features. */
final class AdminRequests {
  private AdminRequests() {}

  static Call createAcls(RequestChoices choices) {
    return choices.callAsClient(
        new CreateAclsRequest(
            choices.generateList(() -> {
              byte type = choices.pickCode(2, 2, 2, 3, 4, 4, 7);
              String name =
                  type == 4
                      ? Authorizer.CLUSTER_NAME
                      : type == 7 ? "User:bob" : choices.pick("orders", "a", "*", "billing");
              return new CreateAclsRequest.Creation(
                  type,
                  choices.pickMostly(name, "", "other"),
                  choices.pickCode(3, 3, 4),
                  choices.pickMostly(choices.pick("User:alice", "User:bob", "User:*"), "alice"),
                  choices.pickMostly(
                      "*",
                      "",
                      "127.0.0.1",
                      "192.0.2.1",
                      "127.0.0.0/8",
                      "192.0.2.0/33",
                      "2001:db8::/32",
                      "host/8"),
                  choices.pickCode(2, 3, 5, 6, 7, 8, 10, 11, 13),
                  choices.pickCode(3, 3, 3, 2));
            })));
  }

  static Call deleteAcls(RequestChoices choices) {
    return choices.callAsClient(
        new DeleteAclsRequest(choices.generateList(() -> pickFilter(choices))));
  }

  static Call describeAcls(RequestChoices choices) {
    DeleteAclsRequest.Filter filter = pickFilter(choices);
    return choices.callDirectly(
        new DescribeAclsRequest(
            filter.resourceTypeFilter(),
            filter.resourceNameFilter(),
            filter.patternTypeFilter(),
            filter.principalFilter(),
            filter.hostFilter(),
            filter.operation(),
            filter.permissionType()));
  }

  static Call alterQuotas(RequestChoices choices) {
    var user = new QuotaEntityPart("user", choices.pickMostly(choices.pick("carol", "dave"), ""));
    var client = new QuotaEntityPart("client-id", choices.pick("scanner", "printer"));
    var address = new QuotaEntityPart("ip", choices.pick("192.0.2.1", null));
    // Stock applies the first of two entries for one entity but reports an error for it.
    List<List<QuotaEntityPart>> entities =
        choices
            .generateList(() ->
                choices.<List<QuotaEntityPart>>pickMostly(
                    choices.pick(
                        List.of(user), List.of(client), List.of(user, client), List.of(address)),
                    List.of(),
                    List.of(address, user),
                    List.of(new QuotaEntityPart("rack", "east"))))
            .stream()
            .distinct()
            .toList();
    return choices.callAsClient(
        new AlterClientQuotasRequest(
            entities.stream()
                .map(entity ->
                    new AlterClientQuotasRequest.Entry(
                        entity,
                        choices.generateList(() ->
                            new AlterClientQuotasRequest.Operation(
                                choices.pick(
                                    "producer_byte_rate",
                                    "consumer_byte_rate",
                                    "request_percentage",
                                    "controller_mutation_rate",
                                    "connection_creation_rate"),
                                choices.pickMostly(
                                    choices.pick(1000.0, 2000.0, 2.5),
                                    0.0,
                                    -1.0,
                                    Double.NaN,
                                    Double.POSITIVE_INFINITY,
                                    1e10,
                                    1e19),
                                choices.isOneIn(4)))))
                .toList(),
            choices.isOneIn(10)));
  }

  static Call alterScram(RequestChoices choices) {
    Supplier<String> user = () -> choices.pickMostly(choices.pick("alice", "bob", "carol"), "");
    Supplier<Byte> mechanism = () -> choices.pickMostly(choices.pickCode(1, 2), (byte) 0, (byte) 3);
    return choices.callAsClient(
        new AlterUserScramCredentialsRequest(
            choices.isOneIn(2)
                ? List.of()
                : choices.generateList(() ->
                    new AlterUserScramCredentialsRequest.Deletion(user.get(), mechanism.get())),
            choices.generateList(() ->
                new AlterUserScramCredentialsRequest.Upsertion(
                    user.get(),
                    mechanism.get(),
                    choices.pickMostly(4096, 4095, 16_384, 16_385),
                    new byte[] {choices.pickCode(1, 2)},
                    new byte[] {choices.pickCode(3, 4), 5}))));
  }

  static Call changeTokens(RequestChoices choices) {
    List<byte[]> hmacs = choices.controller.getTokenHmacs();
    byte[] hmac = hmacs.isEmpty() ? new byte[1] : choices.pickFrom(hmacs);
    Request<?> request =
        switch (choices.random.nextInt(3)) {
          case 0 ->
              new CreateDelegationTokenRequest(
                  "User",
                  choices.pick(null, "", "bob"),
                  choices.generateList(() ->
                      new TokenPrincipal(
                          choices.pickMostly("User", "Group"), choices.pick("alice", "bob"))),
                  choices.pick(-1L, 7_200_000L));
          case 1 -> new RenewDelegationTokenRequest(hmac, choices.pick(-1L, 7_200_000L));
          default -> new ExpireDelegationTokenRequest(hmac, choices.pick(-1L, 7_200_000L));
        };
    return new Call(
        request,
        choices.callDirectly(request).version(),
        choices.pickMostly(
            choices.pick("alice", "bob", ControllerUnderTest.SUPER_USER), (String) null));
  }

  static Call updateFeatures(RequestChoices choices) {
    List<UpdateFeaturesRequest.Update> updates =
        choices.generateList(() -> {
          String name =
              choices.pickMostly(
                  choices
                      .pick(
                          Feature.METADATA,
                          Feature.METADATA,
                          Feature.ELR,
                          Feature.GROUP,
                          Feature.SHARE,
                          Feature.STREAMS,
                          Feature.TRANSACTION)
                      .featureName(),
                  "unknown.version");
          int step = choices.pick(-1, 0, 1, 1, 2);
          return new UpdateFeaturesRequest.Update(
              name,
              (short) (choices.image.features().getLevel(name) + step),
              step < 0,
              choices.pickMostly(
                  step < 0 ? choices.pickCode(2, 3) : UpdateFeaturesRequest.UPGRADE,
                  (byte) 0,
                  (byte) 1,
                  (byte) 2));
        });
    return choices.callAsClient(new UpdateFeaturesRequest(60_000, updates, choices.isOneIn(4)));
  }

  private static DeleteAclsRequest.Filter pickFilter(RequestChoices choices) {
    return new DeleteAclsRequest.Filter(
        choices.pickCode(1, 1, 2, 4),
        choices.pick(null, "orders", "a.b", "*"),
        choices.pickCode(1, 2, 2, 3, 4),
        choices.pick(null, "User:alice"),
        choices.pick(null, null, "*"),
        choices.pickCode(1, 1, 1, 8),
        choices.pickCode(1, 1, 2, 3));
  }
}
