# C-1: `StockToolsTest` failed at random

- **Found by** a full CI run on a busy machine: stock's metadata shell listed no topic in a Towline snapshot.
- **Cause.** The test was wrong. With a command on its command line, the shell waits until its reader has read the file, and not until
  its loader has published the image. The loader has its own thread, and retries the publication after 100 ms. The command then runs on
  an empty image. The test had already shown with `dump-log` that the snapshot has the topic.
- **Fix.** One interactive shell repeats the command until the image is published. A snapshot without the topic still fails the test.
- **Test.** `StockToolsTest.readsLogAndSnapshotWithDumpLogAndMetadataShell`.
- **Cost.** None.
