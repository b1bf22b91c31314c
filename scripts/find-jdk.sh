# Sets JAVA_HOME to a JDK of release 25 or later, or exits with installation instructions.
# shellcheck shell=bash

select_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* "${HOME:-}"/.sdkman/candidates/java/*; do
    if [[ -x $candidate/bin/java ]] && grep -qsE '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$candidate/release"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "Towline needs JDK 25 or later and found none in JAVA_HOME, PATH or /usr/lib/jvm." >&2
  echo "Install one (for example from https://adoptium.net) and set JAVA_HOME to its directory." >&2
  exit 1
}
select_jdk
