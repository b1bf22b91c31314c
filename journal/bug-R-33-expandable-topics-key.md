# R-33: the list of expandable topics is an ordinary cluster default (open)

- **Found by** an independent test of the fix of [R-13](bug-R-13-topics-keep-one-replica.md).
- **Cause.** 3.9's `kafka-configs` fails on the unknown `towline.expandable.topic.ids` after a rollback, and a non-incremental AlterConfigs deletes it.
- **No fix yet.** Untried: keep the key across AlterConfigs, and delete it before a rollback.
- **Test.** `KnownBugsTest`, case `expandable-key-breaks-tool` and `alter-configs-ends-expansion`.
