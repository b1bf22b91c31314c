# The build id

## Problem

Two builds both printed 0.1.0, so an operator could not tell which nodes an upgrade had reached.

## Options

| Option | Result |
|---|---|
| The git commit | Absent in a build from a source archive, and wrong with local changes |
| A checksum of the JAR files | Chosen. The start script already computed one for the class cache |
| `status` asks each broker | One connection for each broker, with credentials for another listener |
| 24 bits of the incarnation id | Chosen. Every registration carries it, so every node knows every build without a request |

## Costs

An incarnation id now has 40 random bits instead of 64. Two processes of one node get the same id with a probability of 2^-40.
A broker that is upgraded while its registration is unanswered repeats the stored id, and shows the former build until its next restart.
