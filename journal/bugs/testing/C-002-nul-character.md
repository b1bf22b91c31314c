# C-2: an unexplained "Nul character" (no cause found)

`ClusterScenarioTest` failed twice with `InvalidPathException: Nul character not allowed: ID.witness`, from
`directory.resolve(directoryId + ".witness")`, and the seed replayed without it. The first guess, a damaged file that is parsed as a path,
is wrong: the name is the Base64 text of two longs and a constant, so no input can put a NUL in it. That leaves the JVM (Temurin 25.0.3, on
a processor with AVX-512) or the machine. A JIT compiler bug is the likeliest cause, but is not shown. The error did not recur in:

- 17 runs of the test on two commits from the time of the failures, 3 of them with `-XX:+StressGCM -XX:+StressLCM`;
- 23 runs of that expression alone, 68 million evaluations in all, with and without forced inlining and C2's stress options.

No stack trace was kept. If it recurs, keep the trace and `InvalidPathException.getInput()` in hexadecimal, and compare with `-XX:UseAVX=2`.

A second reading agrees. `Uuid.toString` encodes a new array of 16 bytes with an alphabet that has no NUL, `WitnessBinding` appends a constant, and
no buffer is shared or reused. Only `LocalVolume`, which the simulator does not use, calls native code for the product. A search of OpenJDK's
public reports found no matching one. There is no fix and no test, since nothing reproduces it.
