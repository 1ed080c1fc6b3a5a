#!/usr/bin/env bash
# Usage: test-java.sh [--quick] [PART...]. Runs the Java linters and tests as concurrent builds, each in its own directory.
# --quick omits the linters, the earlier room versions and the classes with the tag "slow".
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/find-jdk.sh
source scripts/find-jdk.sh
export LOG_DIRECTORY=build/test/java EXCLUDED_TAGS=

run_part() {
  local cores_per_fork=16 excluded_tags=$EXCLUDED_TAGS arguments lab_only=(-Dweft.skip.library.tests -Dweft.skip.server.tests test-compile)
  case $1 in
    lab) cores_per_fork=4 excluded_tags=${EXCLUDED_TAGS:-longest} arguments=("${lab_only[@]}" surefire:test) ;;
    # In the order of the other classes, these would end long after them.
    lab-longest) arguments=("${lab_only[@]}" -Dgroups=longest surefire:test) ;;
    server)
      cores_per_fork=6 excluded_tags=${EXCLUDED_TAGS:-uncontended} arguments=(-Dweft.skip.library.tests -pl server -am test)
      ;;
    # These are CPU-bound and have a timeout, so they get the optimizing compiler, and start last.
    uncontended) arguments=(-Dweft.skip.library.tests -Dweft.test.tier=4 -Dgroups=uncontended -pl server -am test) ;;
    libraries) arguments=(-pl federation -am test) ;;
    room-version-12 | room-version-weft-1) arguments=("${lab_only[@]}" "surefire:test@$1") ;;
    lint) arguments=(-Plint test-compile) ;;
    *) echo "weft: unknown part '$1'" >&2 && return 2 ;;
  esac
  # Jazzer only replays its inputs here, so its instrumentation would slow the other tests for nothing.
  # The order starts the longest simulations early.
  mvn -B -Dstyle.color=never "-Dweft.output=target/$1" -Djazzer.hooks=false -Dmaven.test.redirectTestOutputToFile \
    "-DforkCount=$(($(nproc) / cores_per_fork + 1))" -Dsurefire.runOrder=reversealphabetical "-DexcludedGroups=$excluded_tags" \
    clean "${arguments[@]}" >"$LOG_DIRECTORY/$1.log" 2>&1
  local status=$?
  grep -E '^\[ERROR\]|Tests run:.*Skipped: [0-9]+$|BUILD|Total time' "$LOG_DIRECTORY/$1.log" | sed "s/^\[/[$1:/"
  return $status
}

if [[ ${1-} == --quick ]]; then
  EXCLUDED_TAGS=slow
  shift
  (($# > 0)) || set -- lab server libraries
fi
(($# > 0)) || set -- lab lab-longest server lint room-version-12 room-version-weft-1 libraries uncontended
mkdir -p $LOG_DIRECTORY
export -f run_part
printf '%s\n' "$@" | xargs -P $(($(nproc) / 8 + 1)) -I {} bash -c 'run_part {}'
