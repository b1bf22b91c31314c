# N-425: a denial for an IPv4-mapped host matched nobody

- **Found by:** an independent test of access control, by reading. The tests reproduce it.
- **Symptom:** an ACL for `::ffff:10.0.0.0/104` was stored, and had no effect, also as a denial. So had a denial for `::ffff:10.0.0.1` or `::1`.
- **Cause:** the address was parsed as IPv4, for which the prefix is too long. A single address was compared as text.
- **Fix:** CreateAcls refuses such a range, as stock does. A stored denial covers its addresses in any notation. A stored permission is unchanged, so that an upgrade grants nothing.
- **Cost:** a denial that had no effect now has one, but not on stock nodes.
- **Test:** `AclHostTest`, `StandardAuthorizerTest.appliesAStoredDenialInMappedNotationButNoSuchPermission`.
