// Preloaded into a node's JVM by FaultShim.java. It works on Towline and on stock alike.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// Reroutes connections from 127.0.0.1 to FAULT_PROXY_HOST, which tells the proxy who connects.
int connect(int descriptor, const struct sockaddr *address, socklen_t length) {
  int (*next)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect");
  struct sockaddr_storage copy;
  memcpy(&copy, address, length);
  in_addr_t *host = NULL;
  if (address->sa_family == AF_INET) {
    host = &((struct sockaddr_in *)&copy)->sin_addr.s_addr;
  } else if (address->sa_family == AF_INET6) {
    struct in6_addr *mapped = &((struct sockaddr_in6 *)&copy)->sin6_addr;
    host = IN6_IS_ADDR_V4MAPPED(mapped) ? &mapped->s6_addr32[3] : NULL;
  }
  if (host != NULL && *host == htonl(INADDR_LOOPBACK)) {
    *host = inet_addr(getenv("FAULT_PROXY_HOST"));
  }
  return next(descriptor, (struct sockaddr *)&copy, length);
}

// Fails as on a full volume while FAULT_FULL_FILE exists.
ssize_t pwrite64(int descriptor, const void *source, size_t size_bytes, off64_t position) {
  static ssize_t (*next)(int, const void *, size_t, off64_t);
  if (access(getenv("FAULT_FULL_FILE"), F_OK) == 0) {
    errno = ENOSPC;
    return -1;
  }
  if (next == NULL) {
    next = dlsym(RTLD_NEXT, "pwrite64");
  }
  return next(descriptor, source, size_bytes, position);
}

// Blocks while FAULT_STALL_FILE exists and for the milliseconds in FAULT_DELAY_FILE, then calls the
// C library's function.
static int sync_after_stall(const char *function_name, int descriptor) {
  while (access(getenv("FAULT_STALL_FILE"), F_OK) == 0) {
    usleep(10000);
  }
  FILE *delay_file = fopen(getenv("FAULT_DELAY_FILE"), "re");
  if (delay_file != NULL) {
    unsigned delay_ms;
    if (fscanf(delay_file, "%u", &delay_ms) == 1) {
      usleep(delay_ms * 1000);
    }
    fclose(delay_file);
  }
  int (*next)(int) = dlsym(RTLD_NEXT, function_name);
  return next(descriptor);
}

int fsync(int descriptor) { return sync_after_stall("fsync", descriptor); }

int fdatasync(int descriptor) { return sync_after_stall("fdatasync", descriptor); }
