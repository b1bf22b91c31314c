# D-2: reordering `log.dirs` started an empty cluster

**Found by:** independent tests of storage and operations.

**Symptom:** Combined nodes whose `log.dirs` were reordered or prepended began a new metadata log, and every partition became a stray.

**Cause:** The metadata directory defaults to the first entry, and nothing looked for a metadata log in the others.

**Fix:** `MetadataLogLocation` makes `server`, `format` and `checkpoint` refuse a controller whose metadata log is in another entry, as
stock does. A broker keeps starting, and renames its outdated copy, on which stock would exit.

**Test:** `NodeDirectoriesTest`.

**Cost:** A combined node needs `metadata.log.dir` before its first entry can change.

**Of the same kind:** Removing the first entry had the same effect. The directory list in the checkpoint reveals it, and the controller
refuses.

**Found by the test of this fix:** Without a directory list, as after release 0.2.0 or stock, removing the first entry went unnoticed. Such
a directory without a metadata log is now refused too (`refusesARemovedFirstDirectoryWithACheckpointThatListsNone`).
