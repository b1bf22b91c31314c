# The balancer's commands

## Problem

Removing two of nine brokers took 8 steps, and then 2 for each broker. A change of the replication factor took handwritten JSON, and progress had no bytes or estimate.

## Decisions

- **The controller holds the work, and the command only watches it.** Ctrl-C or a failover loses nothing. `broker remove` of a killed broker completed although the active controller was killed 6 s after its start.
- **A dry run is the controller's own plan** for the image with the command's records, so it refuses what the command would refuse.
- **`broker remove` does not unregister a running broker.** It exits with 1 after the drain, and completes when it is run again. Waiting for the stop would hang a script,
  and an unregistered process that runs on would confuse its operator. It reads the committed image again before it unregisters, and clears the drain so that the id can be reused.
- **An idle balancer is not success.** Another operator may have cancelled, so a drain checks the replica count and a factor change checks the topic.
- **Blocked partitions end the wait after 15 s,** with the remedy. A balancer that only waits for a stopped broker keeps the command waiting, with that reason on the progress line.
- **Progress goes to standard error,** so that `--json` prints exactly one line. The bar follows the bytes, and stays at 99% while moves of empty partitions remain.
- **`safe-to-stop --rack`** checks the set as a whole. Checking each broker alone passes for two replicas of one partition in the same rack.
