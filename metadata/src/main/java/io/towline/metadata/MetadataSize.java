package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.protocol.metadata.AccessControlEntryRecord;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.DelegationTokenRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import io.towline.protocol.metadata.RemoveDelegationTokenRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.RemoveUserScramCredentialRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An estimate of the heap that an image and its indexes need, which each record updates in constant
 * time. Registrations are not counted, since only nodes can add them.
 *
 * @param entryBytes the size of the ACLs, configs, quotas and SCRAM credentials
 */
public record MetadataSize(
    long entryBytes, long tokenBytes, HashTrie<String, Long> tokenBytesByRequester) {
  static final MetadataSize EMPTY = new MetadataSize(0, 0, HashTrie.createEmpty());

  private static final int TOPIC_BYTES = 260;
  private static final int PARTITION_BYTES = 96;
  static final long REPLICA_BYTES = 22;
  private static final int ACL_BYTES = 320;
  private static final int ENTRY_BYTES = 160;
  private static final int STRING_BYTES = 48;

  static long estimateTopic(String name) {
    return TOPIC_BYTES + estimateString(name);
  }

  static long estimatePartition(@Nullable Partition partition) {
    return partition == null ? 0 : PARTITION_BYTES + REPLICA_BYTES * partition.replicas().length;
  }

  /** Returns the size after {@code metadataRecord}, which is not yet applied to {@code state}. */
  MetadataSize replay(MetadataRecord metadataRecord, MetadataView state) {
    Credentials credentials = state.credentials();
    return switch (metadataRecord) {
      case ConfigRecord(byte type, String name, String key, String value) ->
          addEntryBytes(
              estimateConfig(name, key, value)
                  - estimateConfig(
                      name, key, state.configs().get(new ConfigResource(type, name)).get(key)));
      case RemoveTopicRecord record ->
          addEntryBytes(-estimateConfigs(state.getTopic(record.topicId()), state));
      case AccessControlEntryRecord record ->
          addEntryBytes(
              estimateAcl(Acl.fromRecord(record))
                  - estimateAcl(state.acls().byId().get(record.id())));
      case RemoveAccessControlEntryRecord record ->
          addEntryBytes(-estimateAcl(state.acls().byId().get(record.id())));
      case UserScramCredentialRecord record ->
          addEntryBytes(
              estimateCredential(record)
                  - estimateCredential(
                      credentials.getScramCredential(record.name(), record.mechanism())));
      case RemoveUserScramCredentialRecord record ->
          addEntryBytes(
              -estimateCredential(
                  credentials.getScramCredential(record.name(), record.mechanism())));
      case ClientQuotaRecord record -> addEntryBytes(estimateQuotaChange(record, state));
      case DelegationTokenRecord record ->
          addToken(credentials.tokens().get(record.tokenId()), -1).addToken(record, 1);
      case RemoveDelegationTokenRecord record ->
          addToken(credentials.tokens().get(record.tokenId()), -1);
      default -> this;
    };
  }

  private MetadataSize addEntryBytes(long deltaBytes) {
    return new MetadataSize(entryBytes + deltaBytes, tokenBytes, tokenBytesByRequester);
  }

  /** Adds {@code token} if {@code sign} is 1, and removes it if that is -1. */
  private MetadataSize addToken(@Nullable DelegationTokenRecord token, int sign) {
    if (token == null) {
      return this;
    }
    long deltaBytes =
        sign
            * (ENTRY_BYTES
                + estimateString(token.tokenId())
                + estimateString(token.owner())
                + estimateString(token.requester())
                + token.renewers().stream().mapToLong(MetadataSize::estimateString).sum());
    long requesterBytes = tokenBytesByRequester.getOrDefault(token.requester(), 0L) + deltaBytes;
    return new MetadataSize(
        entryBytes,
        tokenBytes + deltaBytes,
        tokenBytesByRequester.with(token.requester(), requesterBytes == 0 ? null : requesterBytes));
  }

  private static long estimateConfigs(@Nullable Topic topic, MetadataView state) {
    return topic == null
        ? 0
        : state.configs().get(ConfigResource.ofTopic(topic.name())).entrySet().stream()
            .mapToLong(entry -> estimateConfig(topic.name(), entry.getKey(), entry.getValue()))
            .sum();
  }

  private static long estimateConfig(String resourceName, String key, @Nullable String value) {
    return value == null
        ? 0
        : ENTRY_BYTES + estimateString(resourceName) + estimateString(key) + estimateString(value);
  }

  private static long estimateAcl(@Nullable Acl acl) {
    return acl == null
        ? 0
        : ACL_BYTES
            + estimateString(acl.resourceName())
            + estimateString(acl.principal())
            + estimateString(acl.host());
  }

  private static long estimateCredential(@Nullable UserScramCredentialRecord credential) {
    return credential == null
        ? 0
        : ENTRY_BYTES
            + estimateString(credential.name())
            + credential.salt().length
            + credential.storedKey().length
            + credential.serverKey().length;
  }

  private static long estimateQuotaChange(ClientQuotaRecord record, MetadataView state) {
    Map<String, Double> values = state.quotas().get(new QuotaEntity(record.entity()));
    int countChange =
        (record.remove() ? 0 : 1) - (values != null && values.containsKey(record.key()) ? 1 : 0);
    return countChange
        * (ENTRY_BYTES
            + estimateString(record.key())
            + record.entity().stream()
                .mapToLong(part -> ENTRY_BYTES + estimateString(part.entityName()))
                .sum());
  }

  private static long estimateString(@Nullable String text) {
    return text == null ? 0 : STRING_BYTES + (long) Character.BYTES * text.length();
  }
}
