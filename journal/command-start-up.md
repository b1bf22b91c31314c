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
