# Codecs generated from annotated records

## Problem

Towline must read and write about 170 structures, in every version that stock 4.4.0 has, with stock's exact bytes. Decoding is
on every hot path and handles untrusted input. Start-up time matters too, because it is part of a restart.

## Options

Only the last option was built. The others were rejected by reasoning, so they have no numbers.

| Option | Why not |
|---|---|
| Handwritten codecs | Each structure repeats the version, null and tag rules twice, and each repetition can be wrong |
| One interpreter that walks a schema by reflection | Boxes every primitive, and builds every schema at start-up |
| Schema files and a generator, as stock has | A second language, and message classes that nobody can read or document in the source tree |
| **Java records with `@Schema`, and an annotation processor** | Chosen. The record is both the schema and the value that the code uses |

## Decisions within it

- **One pass to encode.** Stock computes the size and then writes. `WireWriter` grows an array instead. A tagged field's size
  precedes its value, so the writer reserves one byte and moves the value in the rare case that it exceeds 127 bytes.
- **Records by reference.** A records field of 2 KiB or more, or one in a file, is not copied. The network layer gets segments
  and can use `sendfile`. The threshold is a guess that was not tuned.
- **Primitive arrays** for replica lists, where stock has `List<Integer>`.
- **A generated index of `switch` statements** maps API keys and record types to codecs. The JVM loads only the codecs that a
  process uses, and a new schema edits no shared file.
- **No allocation on a peer's word.** A length is checked against the remaining input first. A list's initial capacity is at most
  an eighth of the remaining bytes. Snappy is decompressed block by block, because the library's stream allocates the size that a
  block declares before it reads the block.

## Measurements

Random messages, 256 for each schema, one JVM for each schema, 9 alternating rounds of 200 ms. Nanoseconds per message: median
(range). Temurin 25 on 32 shared cores at a load average near 40, so the ranges are wide and only the ratios mean much.

```sh
./build test-compile -pl protocol -am
java -XX:+UseSerialGC -cp "protocol/target/classes:protocol/target/test-classes:$(scripts/stock-kafka 4.4.0 classpath)" \
  io.towline.protocol.differential.CodecBenchmark PartitionRecord
```

| Schema | Bytes | Decode | Stock | Encode | Stock |
|---|---|---|---|---|---|
| PartitionRecord v2 | 88 | 91 (61-101) | 121 (91-200) | 125 (80-131) | 243 (175-260) |
| PartitionChangeRecord v2 | 74 | 91 (68-148) | 116 (85-177) | 146 (117-173) | 273 (175-324) |
| BrokerHeartbeatRequest v2 | 62 | 37 (34-80) | 65 (59-101) | 94 (49-108) | 162 (99-205) |
| FetchRequest v18 | 199 | 300 (258-341) | 402 (362-480) | 434 (352-493) | 509 (373-540) |
| FetchResponse v18 | 806 | 449 (246-554) | 576 (345-756) | 685 (421-844) | 740 (455-830) |
| MetadataResponse v13 | 194 | 405 (234-611) | 664 (393-895) | 611 (387-669) | 600 (471-677) |

An earlier run of the same code gave stock-to-Towline ratios of 1.2 to 1.8 for decoding, 1.6 to 2.8 for encoding the first three
schemas, and 0.8 to 1.0 for encoding the last three. The decisions above were not measured one by one.

Later, on a quiet machine, with one bounds check for an array or UUID and a reused writer, as the product has: decoding is 1.2 to
1.6 times as fast as stock's. Encoding is 2.3 times for PartitionChangeRecord (72 against 167 ns), 1.6 for PartitionRecord (67 against
110) and 1.0 to 1.5 for the four messages. Twice stock is out of reach of such changes, and would not show: encoding is 3% of the
controller thread in a burst, and that thread is 8% of the leader.

## Wrong guesses

- Skipping the sizing pass was expected to halve every encode. It does for small messages, but larger ones are no faster than
  stock. The likely cause is that `Codec.encode` starts with 128 bytes and copies at each doubling; this was not profiled. Code
  that encodes in a loop should reuse a writer.
- The codec is not where stock loses its time. At these rates a burst of 50,000 change records is 7 ms of encoding, against 14 ms,
  so no further work went into it.

## Checks

`MessageDifferentialTest` finds every registered schema by itself. It generates values from each side's own declarations, since a
generator that knows only Towline's schema can never produce a field that the schema omits. `DecoderFuzzTest` ran under Jazzer
for one minute on requests (2.5 million inputs) and one on batches (2.6 million) without a finding.
