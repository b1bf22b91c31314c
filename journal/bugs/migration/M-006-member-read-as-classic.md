# M-6: stock reads KIP-848 members as classic members

- **Found by:** independent tests of the coordinators and of operations.
- **Symptom:** after a move or rollback to stock, dead members never expired, and a leave got UNKNOWN_SERVER_ERROR.
- **Cause:** Towline omitted the tag of the classic metadata for null. Stock's schema gives that field the JSON value null instead of the
  string "null", so its default is an empty structure.
- **Fix:** the field has stock's default, so null is written. A load takes an absent tag for null, and rewrites that member.
- **Test:** `StockRecordsTest`.
- **Cost:** format: 3 more bytes per member, as stock writes them. Earlier releases read both forms.
- **Of the same kind:** the assignment epochs have the same schema, and are always written.
