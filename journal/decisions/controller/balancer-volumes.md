# The balancer and a broker's volumes

**Problem:** the balancer added up the free space of a broker's directories ([R-653](../../bugs/replication/R-653-balancer-sums-directories.md)). It copied a partition of 200 MiB to a broker with two volumes of 200 MiB,
and filled one to 97%. Two directories on one volume of 74 GB showed 149 GB free. The fix has to work with stock and 0.4.0 brokers, which report only each directory's size, free space and logs.

## Which directories share a volume

| Option | Result |
|---|---|
| A device id from the broker | Exact, but needs a new wire format, and a second rule for all other brokers |
| **Equal size, free space within 0.1% of it, and logs that fit the used space** | One rule. Equal empty disks count once until they differ, which underestimates the space for one plan |

## Which volume gets a replica

Only the last option was built. The others were rejected on paper.

| Option | Result |
|---|---|
| The controller names the directory | Stock remembers an AlterReplicaLogDirs for a replica that does not exist yet, but 0.4.0 does not, and a restart forgets it |
| The broker takes the volume with the most free space | Helps only new brokers. It sends every copy to the larger of unequal volumes, from which the directory balancing moves it again |
| A plan gives a broker only its fullest volume's headroom | Safe, but a new broker with twelve disks would get under a twelfth of its space in each of a rebalance's seven plans |
| **A plan assumes an equal spread, and each start assumes the worst** | One plan fills all disks. Only the copies that no sample shows yet must fit the fullest one together |

The cost is that one small volume limits the size of every replica that its broker receives. Such a drain is reported as blocked, and a cordon of that directory resolves it.

## A copy that stops fitting

Other logs grow during a copy. It is reverted when its rest would pass 90% of its volume, or 95% in a drain, or would enter the default reserve, of which plans leave 1.25 times free. At the plan's own limit, the space that the revert frees would make the next plan repeat the move.
For the same reason, a directory that reports to be below its reserve only marks the move as blocked: the controller does not know that reserve, and would choose the broker again.
