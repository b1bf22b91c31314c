# What the last clean-up before 0.4.0 changed, and what it left

**Problem.** A review of 0.3.0 counted package cycles in four modules, nine bounded maps, nine backoffs, ten repeated class names, and code for running 0.1.0 and 0.2.0 nodes.
The restructurings had removed most cycles, but no test covered `broker` or `coordinator`. None of these changes was meant to alter behavior, and their speed was not measured.

| Subject | Change | Left, and why |
|---|---|---|
| Package cycles | `ArchitectureTest` covers every shipped module but `plugins`, which has its own class loader. It now counts a parent package's own classes, which showed three more cycles | The generated `SchemaIndex` names every codec |
| Backoffs | `Backoff` replaces seven calculations | `BalanceTerm` has limits that vary, `BrokerHealth` resets by time, and `LeaderDiscovery` reads the next delay in advance |
| Bounded maps | `BoundedMap` replaces eight | `ClientRecognition` orders by access, and the others are bounded by bytes or time |
| Partition keys | The controller and the coordinator share `PartitionKey` | The broker's `PartitionId` is the same pair |
| Class names | No two top-level classes of the shipped modules share a name | The benchmarks, simulator and test kit repeat some |
| Storage's interface | Nothing outside `storage` uses its write-ahead log. `FillerBatches` has what the broker needs to know of fillers | The broker still lists a log's `Segment`s for uploads and gap checks, and reads stock's producer snapshots, which are also the format of the remote store |
| Large files | `ResponseReader`, `ProduceHandler`, `GroupShard` and `ClusterScenario` each had two or three jobs, and were split. `ProduceHandler` later gained the checks of resources, which are now in `ProduceAdmission` | `PartitionLog` and `ProducerStates` each keep one state under one lock or budget. A split would have exposed those fields |
| Old nodes | The branch for a 0.2.0 leader's ISR changes and the padding for 0.1.0's reader are gone | `towline.fixed.replication.topics` is still written, since deleting it is the documented way to resume an expansion |

A search for runs of six or more equal lines found no repeated logic in the shipped modules, only schemas, signatures and argument lists.

**What failed.** Renaming `Responsiveness.SILENT` changed the metric label `reason="silent"`, which was derived from the constant's name. `SilentBrokerTest` caught it, and the label is now a literal.
