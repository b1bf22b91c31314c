# Config rules of three stock releases

The rules were written from 4.4.0 alone, and a topic key's range was reused for its broker synonym. So a swapped 3.9.1 cluster could
not alter a topic with `segment.bytes=524288`, and `log.retention.ms=0` deleted every record.

`ConfigComparisonTest` loads each release in its own class loader and lets stock decide on values around each bound. Comparing only
the `ConfigDef` ranges would have missed the retention: that check is in the broker config's constructor.

| Found beyond the reported defects | Fix |
|---|---|
| Any negative `log.retention.ms`, idle timeout, re-authentication time, socket buffer or metadata retention is accepted by stock | Accepted |
| 3.9's default `group.consumer.assignors`, a list of class names, stopped start-up | Accepted |
| Five keys had another type, two of them `int` where stock has `long` | Stock's types |
| About 20 dynamic keys had no minimum | Stock's minimums |
| Listener-prefixed keys were accepted as a cluster default | Refused, except for stock's three |
| The defaults of group configs were reported as ignored, although they are read | Declared |

Reading the list of ignored keys also showed that `broker.id` can stand for `node.id`.

## Which release's rules apply

| Option | Problem |
|---|---|
| The union | A 4.4.0 broker's log config refuses `segment.bytes=524288` |
| By `metadata.version` | 4.4.0 brokers run at 3.9's level until the operator raises it |
| **By the newest registered broker's highest supported level** | None found |

Parsers accept the union, so stored values stay readable, and only changed values meet the release's rules.

## Left different

Stock refuses a dynamic value for any of its static keys. Towline would need a list of about 200 names that it otherwise never
uses, so it stores such a key and logs that it has no effect. Zero and negative timeouts, which stock parses, stay refused.
