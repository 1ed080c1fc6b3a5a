#!/usr/bin/env bash
# The entry point of a release directory, where build.sh installs it as "weft". It needs only a JDK 25.
#   WEFT_JVM_OPTIONS  further JVM options, separated by spaces
#   WEFT_LAB_MAIN     a lab main class to run with the server's JVM options, such as a hostile server
#   WEFT_SERVER_RELEASE  the release directory whose servers a scenario starts, by default this one
set -euo pipefail
WEFT_RELEASE=$(dirname "$(readlink -f "$0")")
# In the C locale the JVM cannot open a path outside ASCII, and in others it would format numbers with other digits.
export WEFT_RELEASE LC_ALL=C.UTF-8
[[ ! -d $WEFT_RELEASE/runtime ]] || JAVA_HOME=$WEFT_RELEASE/runtime
# shellcheck source=scripts/find-jdk.sh
source "$WEFT_RELEASE/find-jdk.sh"

# The ahead-of-time cache is valid for one class path order, and the order of a wildcard is unspecified.
server_classpath=$(LC_ALL=C; IFS=:; jars=("$WEFT_RELEASE"/lib/*.jar); echo "${jars[*]}")
cache_file=$WEFT_RELEASE/weft.aot
# The JVM accepts the cache of a moved release only if the lab's jars leave the common prefix of the class path unchanged.
lab_classpath="$server_classpath:$WEFT_RELEASE/lib/lab/*"
read -ra extra_options <<<"${WEFT_JVM_OPTIONS-}"
server_options=("@$WEFT_RELEASE/jvm.options")
if [[ ${1-} == server || -n ${WEFT_LAB_MAIN-} ]]; then
  server_options+=("@$WEFT_RELEASE/sha256.options" "-XX:CompilerDirectivesFile=$WEFT_RELEASE/sha256-directives.json")
elif [[ ${1-} =~ ^(verify|backup|restore)$ ]]; then
  # These hash every event too. Directives would add a line of the JVM to their output.
  server_options+=(-XX:TieredStopAtLevel=4)
fi
options=(
  --enable-native-access=ALL-UNNAMED
  "-Djava.library.path=$WEFT_RELEASE/native"
  -Dcom.amazon.corretto.crypto.provider.useExternalLib=true
  "${extra_options[@]}"
)

case ${1-} in
  scenario | simulate)
    WEFT_RELEASE=${WEFT_SERVER_RELEASE-$WEFT_RELEASE}
    # A pause of the load generator would count as latency of the servers. A simulation needs only throughput.
    lab_options=(-XX:+UseParallelGC -XX:ParallelGCThreads=4 -XX:InitialRAMPercentage=4)
    # Each step of a simulation runs another server, so cache misses dominate, and deep inlining only adds compile time.
    lab_options+=(-XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders -XX:MaxNewSize=1g
      -XX:FreqInlineSize=60 -XX:InlineSmallCode=600 -XX:LoopUnrollLimit=0)
    [[ ${2-} != run ]] || lab_options=(-XX:+UseZGC)
    exec "$JAVA_HOME/bin/java" "${lab_options[@]}" "${options[@]}" -cp "$lab_classpath" org.dunmore.weft.lab.LabMain "$@"
    ;;
  prepare)
    if (($# > 1)); then
      echo 'Usage: weft prepare'
      echo 'Records a cache that shortens each start. It takes no options.'
      [[ $2 == --help || $2 == -h ]] || exit 2
      exit
    fi
    # Records the cache, which is valid only for this Java runtime and these jar files with their modification times.
    training_directory=$(mktemp -d)
    trap 'rm -rf "$training_directory" "$cache_file.new"*' EXIT
    # A server keeps each method at the compiler that the training used. Training with C2 would enlarge the cache by 3.5 MiB.
    options+=(-XX:CompileCommand=quiet '-XX:CompileCommand=exclude,sun.security.provider.'{DigestBase,SHA2}'::*')
    options+=('-XX:CompileCommand=exclude,java.lang.invoke.DirectMethodHandle::allocateInstance')
    if ! timeout --verbose 1800 "$JAVA_HOME/bin/java" "${server_options[@]}" "${options[@]}" \
      "-XX:AOTCacheOutput=$cache_file.new" -cp "$server_classpath" org.dunmore.weft.server.cli.TrainingRun \
      "$training_directory" >"$training_directory/log" 2>&1; then
      grep -v '\[aot' "$training_directory/log" | tail -n 30 >&2
      exit 1
    fi
    mv "$cache_file.new" "$cache_file"
    exit
    ;;
esac
[[ ! -f $cache_file ]] || options=("-XX:AOTCache=$cache_file" "${options[@]}")
# Freed memory stays resident in each further malloc arena, and in any block below the threshold, which would else grow.
export MALLOC_ARENA_MAX=1 MALLOC_MMAP_THRESHOLD_=262144
# Compiling the server's hot methods in advance would cost a cluster command a sixth of its CPU time.
[[ ${1-} != cluster ]] || options+=(-XX:-AOTReplayTraining)
if [[ ${1-} == server ]]; then
  # Grows the file descriptor table in advance. Once the process has threads, each doubling blocks accept() for about 30 ms.
  ulimit -Sn hard
  descriptor_limit=$(ulimit -n)
  last_descriptor=$((descriptor_limit > 32768 ? 32767 : descriptor_limit - 1))
  eval ": $last_descriptor</dev/null"
fi
if [[ ${1-} == cluster || ${1-} == demo ]]; then
  # These commands are short, and the server's options and cache halve their CPU time.
  options+=(-cp "$lab_classpath" org.dunmore.weft.lab.LabMain)
elif [[ -n ${WEFT_LAB_MAIN-} ]]; then
  options+=(-cp "$lab_classpath" "$WEFT_LAB_MAIN")
else
  options+=(-cp "$server_classpath" org.dunmore.weft.server.cli.Main)
fi
exec "$JAVA_HOME/bin/java" "${server_options[@]}" "${options[@]}" "$@"
