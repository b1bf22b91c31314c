package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.metadata.AccessControlEntryRecord;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;

/** The access control entries, by id and by content. */
public record Acls(HashTrie<Uuid, Acl> byId, HashTrie<Acl, Uuid> idsByAcl) {
  static final Acls EMPTY = new Acls(HashTrie.createEmpty(), HashTrie.createEmpty());

  Acls replay(AccessControlEntryRecord record) {
    Acl acl = Acl.fromRecord(record);
    return new Acls(byId.with(record.id(), acl), idsByAcl.with(acl, record.id()));
  }

  Acls replay(RemoveAccessControlEntryRecord record) {
    Acl acl = byId.get(record.id());
    // An ACL that was created again while a snapshot hid its operation is a duplicate.
    if (acl == null
        || (!idsByAcl.containsKey(acl)
            && acl.operation() != AclOperation.TWO_PHASE_COMMIT.code())) {
      throw new ReplayException(
          "ACL %s does not exist, or its duplicate was removed".formatted(record.id()));
    }
    return new Acls(byId.with(record.id(), null), idsByAcl.with(acl, null));
  }
}
