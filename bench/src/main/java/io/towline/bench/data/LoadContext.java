package io.towline.bench.data;

/** What the producers and consumers of one run share. */
record LoadContext(
    Workload workload,
    String bootstrapServers,
    Routes routes,
    RecordTracker tracker,
    Meters meters) {}
