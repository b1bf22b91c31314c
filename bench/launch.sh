# Shared by the benchmark commands: prints the caller's usage, builds, and starts a main class.
# shellcheck shell=bash

if (($# < 2)); then
  sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2
  exit 2
fi
root=$(dirname "$(dirname "$(readlink -f "$0")")")
source "$root/scripts/find-jdk.sh"
if [[ -z ${BENCH_SKIP_BUILD:-} ]]; then
  "$root/build" -q -Dquick -Dmaven.test.skip -pl bench,server -am package \
    dependency:copy-dependencies -DincludeScope=runtime >&2
fi

# exec_java [JVM_OPTION ...] MAIN_CLASS [ARGUMENT ...]
exec_java() {
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -Dslf4j.internal.verbosity=ERROR \
    -Dtowline.root="$root" -Dtowline.output.directory=target/quick \
    -cp "$root/bench/target/quick/classes:$root/bench/target/quick/dependency/*" "$@"
}
