# N-22: provider files were not read as UTF-8

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** A PLAIN password with a non-ASCII character in a `FileConfigProvider` file worked on stock and failed on Towline.

**Cause:** The provider shared the reader of the node's file: ISO 8859-1, ASCII keys, stripped values.

**Fix:** It reads UTF-8, accepts any key and keeps trailing spaces, as stock does. Invalid UTF-8 stops start-up with the file name.

**Test:** `ConfigFileTest.readsAProviderFileAsUtf8AndKeepsTrailingSpaces`.

**Cost:** A provider file in ISO 8859-1 must be saved as UTF-8.

**Of the same kind:** `DirectoryConfigProvider` already read UTF-8.
