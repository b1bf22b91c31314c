package io.towline.network;

/** The bytes of one client id's Produce requests, and of the records in its Fetch responses. */
public record ClientTraffic(String clientId, long producedBytes, long consumedBytes) {}
