# N-11: SET with a null value deleted the key

**Found by:** a test of failures that were reported for stock (KAFKA-21785).

**How it showed:** IncrementalAlterConfigs at a controller succeeded, and `cleanup.policy` went from `compact` to `delete`.

**Cause:** Only brokers checked the value, and a null value in a record is a deletion.

**Fix:** The controller answers INVALID_REQUEST.

**Test:** `DirectConfigChangeTest.refusesToSetANullValue`.

**Cost:** None.

**Of the same kind:** AlterConfigs replaces all overrides, so there a null value means the same as an omitted key.
