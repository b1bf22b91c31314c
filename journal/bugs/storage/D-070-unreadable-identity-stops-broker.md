# D-70: an I/O error in a second log directory's `meta.properties` stopped the broker

- **Found by:** an independent check of the start-up fixes.
- **Symptom:** The ext4 of the second log directory was shut down, so it could be listed but not read. The broker exited with 1. Stock 4.4.0 serves the other directory.
- **Cause:** `NodeDirectories` took a directory offline only if it could not be listed or locked, and read the identities between those steps.
- **Fix:** The first step reads `meta.properties` too. A missing or malformed file, and any error in the metadata directory, still stop the node.
- **Test:** `NodeDirectoriesTest.startsWithoutALogDirectoryWhoseIdentityItCannotRead`, `.refusesAMetadataDirectoryWhoseIdentityItCannotRead`.
- **Cost:** One more read of that file.
- **Same kind:** A disk that fails between that step and the last read of the identities stops that start. The next start takes it offline.
