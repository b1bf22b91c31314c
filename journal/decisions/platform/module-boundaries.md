# Module boundaries

**Problem.** The first design had eight shipped modules, with configuration in `server` and the coordinators in `broker`.
Writing the interfaces showed three things that would have been written twice or would have pointed upward.

| Need | Options | Choice |
|---|---|---|
| Every module has settings, and the reference is generated from their definitions | One class in `server` that builds a config record for each module; or each module declares its own | A `config` module with `Setting` and `Config`. The first option repeats each key in three places, and grows into the thousand-line configuration class that we wanted to avoid |
| Controller and broker both follow the log, write snapshots, authorize, describe configs and talk to the leader | Let `metadata` depend on `raft` and `network`; duplicate the glue; or a module above them | A `node` module. `metadata` stays free of I/O, so its tests and tools need no sockets |
| The group coordinator is a state machine with its own record schemas | A package of `broker`; or a module | A `coordinator` module, so the compiler enforces that it has no access to sockets or files |

**Buffers.** Netty's reference-counted buffers stay inside `network` and the fan-out. Everything else sees garbage-collected
`ByteBuffer`s, at the price of one copy per received frame. A leak or a use after release in the log or the image would
be a wrong answer, and the requests that matter are small. This was decided by argument, not by measurement.

**Appends are one-way.** The controller needs offsets (a broker's epoch is one), but the Raft core may insert a control
batch at any time. A lock around offset assignment would have put the core on two threads. Instead `append` returns
nothing, the controller predicts offsets, and commits are matched to pending batches in order.

**Telling voters apart.** `towline status` shows each voter's kind, although the protocol has no field for it. Differences
in ApiVersions would break as soon as the API lists converge, and a directory id follows the disk through a swap. The
controller registration's incarnation id is random in stock, so Towline puts a 40-bit checksum in it. Only the display
uses it.
