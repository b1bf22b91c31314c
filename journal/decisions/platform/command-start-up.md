# Command start-up

`towline status` and `quorum safe-to-stop` took 2 to 3 s at 120,000 partitions. The guess was the download and replay of the
15 MB snapshot. That was wrong: on the same loaded cores, `--version` took 1.19 s, `status` on an empty cluster 1.64 s, and on the
large one 2.10 s. A class loading log and a JFR profile showed three fixed costs:

- picocli's classes are missing from the ahead-of-time cache, as was `Main`, which implemented one of its interfaces. The parser of
  every subcommand was built by reflection in the interpreter.
- The cache holds a node's method profiles, and the JVM compiles from them at start-up.
- The small code cache that comes with `TieredStopAtLevel=1` triggered a full collection.

## Options

`status` at 121,131 partitions and 300 registered brokers. Five alternating runs on 16 shared cores at a load average near 50, so
differences below 0.2 s are noise.

| Variant | Median (range), s | User CPU, s | Kept |
|---|---|---|---|
| Before | 1.92 (1.63-2.46) | 2.24 | |
| A: a parser for the named subcommand only, and one snapshot buffer; not timed apart | 1.51 (1.40-2.03) | 1.86 | Yes |
| A and `-XX:-AOTReplayTraining` | 1.31 (1.20-1.76) | 1.50 | Yes |
| A and `-XX:ReservedCodeCacheSize=240m` | 1.43 (1.20-1.76) | 1.67 | Yes |
| B: all three | 1.29 (0.94-1.56) | 1.51 | |
| B and `-XX:ActiveProcessorCount=2`, for fewer compiler threads and event loops | 1.25 (1.03-1.31) | 1.06 | Yes |
| B without bytecode verification | 1.20 (0.97-1.45) | 1.35 | No: too little for losing a check |
| B and `-Xmn16m` | 1.52 (1.37-1.60) | 1.67 | No |

In an earlier series of three runs, against 2.10 s: huge pages 2.79 s, those with G1 2.78 s, and C2 2.98 s.

`preflight` was the slowest command. It spent 30% of its samples formatting two images as JSON to compare them. Comparing partitions
by value took it from 7.08 to 5.70 s, together with A. Most of the rest is the replay of the whole log, which is its purpose.

Not built: reading partition counts from the leader's HTTP endpoint. It is on loopback by default, and stock has none.

## Result

Seconds, median (worst) of three alternating runs on 16 reserved cores of a machine whose other cores were busy. Both builds have a
cache. *Small* has three brokers and no topic; *large* is the quorum above, idle, with little log after its snapshot.

| Command | Cluster | Before | After | Stock 4.4.0's nearest tool |
|---|---|---|---|---|
| `status` | Small | 1.15 (1.16) | 0.80 (0.89) | 2.06 (2.18), `describe --status`, which reads no partitions |
| | Large | 1.66 (1.66) | 1.14 (1.29) | 2.16 (2.27) |
| `quorum safe-to-stop` | Small | 1.21 (1.24) | 0.90 (0.90) | |
| | Large | 1.68 (1.68) | 1.28 (1.40) | |
| `log dump` | Small | 1.24 (1.28) | 0.94 (0.97) | 1.44 (1.86), `kafka-dump-log` on the segment |
| | Large | 2.58 (2.77) | 1.98 (2.25) | 2.94 (3.34), on the snapshot |
| `preflight` | Small | 1.29 (1.43) | 0.92 (0.95) | |
| | Large | 7.29 (7.32) | 5.65 (6.07) | |
| `format` | | 1.02 (1.06) | 0.72 (0.76) | 1.95 (2.27) |
| `random-uuid` | | 0.85 (0.91) | 0.64 (0.66) | 1.39 (1.52) |

Over half of `status` is still the start of the JVM and the parser.
