# Q-60: a controller acknowledged changes on a directory that was not yet on disk

- **Found by:** an independent test of operations.
- **Symptom:** a backup was copied into place with `cp`, the controller started and committed a topic, and the host lost power. `meta.properties` and the older segments were empty, so the topic was lost.
- **Cause:** start-up synced only the directories and the files that it wrote.
- **Fix:** it syncs the file system of the metadata directory, as a broker does for its log directories.
- **Test:** `CopiedMetadataDirectoryTest`.
- **Cost:** a node's start waits for the unwritten data of that file system.
- **Of the same kind:** stock's `format` syncs nothing. The same call covers a swapped node.
