#!/usr/bin/env bash
# ./weft test [STAGE...]: runs the named stages, or all of them. A stage's output is in build/test/STAGE.log.
set -euo pipefail
shopt -s nullglob
cd "$(dirname "$(readlink -f "$0")")/.."

# Ends a stage that hangs. With fewer than 8 cores, the stages that run together wait for CPU time.
STAGE_TIMEOUT_SECONDS=$(($(nproc) < 8 ? 3600 : 1800))
OUTPUT_DIRECTORY=build/test
MIN_NODE_VERSION=20.12
# Required by matrix-js-sdk.
MIN_SDK_NODE_VERSION=22
NODE_PREFIX=$PWD/build/node
# A stage can keep about four cores busy, but spends much of its time in waits.
MAX_PARALLEL_STAGES=$(($(nproc) / 4 + 3))
# Linux divides CPU time equally between sessions, and each server of a scenario is a session. Beside scenarios, other
# stages would miss their timeouts, so scenarios run last, and only as many as the cores allow (journal/test-suite.md).
MAX_PARALLEL_SCENARIOS=$(($(nproc) / 8 + 1))

# Longest first. Each directory with a package.json is a stage.
list_stages() {
  local file
  echo java
  for file in ./*/package.json; do
    basename "$(dirname "$file")"
  done
  printf '%s\n' rebuild operations cluster multi-host full-disk format shell python
  for file in scenarios/ci/*.json; do
    echo "scenario-$(basename "$file" .json)"
  done
}

# Prints why this machine cannot run a stage, or nothing.
find_skip_reason() {
  case $1 in
    java | format) ;;
    operations) find_missing_programs curl jq openssl ;;
    shell) find_missing_programs shellcheck ;;
    python) find_missing_programs black flake8 mypy ;;
    rebuild) if ((EUID == 0)); then find_missing_programs strace mkfs.ext4; else echo "mounts need root"; fi ;;
    checker | docs) find_node_problem "$MIN_NODE_VERSION" ;;
    interop | web)
      if ((EUID == 0)); then
        PATH=$NODE_PREFIX/bin:$PATH find_node_problem "$MIN_SDK_NODE_VERSION"
      else
        echo "network namespaces need root"
      fi
      ;;
    *) ((EUID == 0)) || echo "network namespaces need root" ;;
  esac
}

install_npm_packages() {
  local file directory
  for file in ./*/package.json; do
    directory=$(basename "$(dirname "$file")")
    [[ -n $(find_skip_reason "$directory") ]] || (cd "$directory" && npm ci --loglevel=error --no-audit >/dev/null)
  done
}

# Debian 12 has no package of ntfy. Without it, the test of a real push gateway is skipped.
install_ntfy() {
  if ! command -v ntfy >/dev/null && command -v micromamba >/dev/null; then
    [[ -x build/ntfy/bin/ntfy ]] || micromamba create --quiet --yes --prefix "$PWD/build/ntfy" --channel conda-forge ntfy
    export PATH=$PATH:$PWD/build/ntfy/bin
  fi
}

# Only the stages with matrix-js-sdk use this Node.js, so the others still test MIN_NODE_VERSION where the machine has that.
install_node() {
  if [[ -n $(find_skip_reason interop) ]] && command -v micromamba >/dev/null; then
    micromamba create --quiet --yes --prefix "$NODE_PREFIX" --channel conda-forge nodejs=24
  fi
}

find_missing_programs() {
  local program missing_programs=()
  for program in "$@"; do
    command -v "$program" >/dev/null || missing_programs+=("$program")
  done
  ((${#missing_programs[@]} == 0)) || echo "needs ${missing_programs[*]}"
}

# Usage: find_node_problem MIN_VERSION. Prints why the npm packages cannot run, or nothing.
find_node_problem() {
  command -v npm >/dev/null && printf '%s\n' "v$1" "$(node --version)" | sort --version-sort --check=quiet ||
    echo "needs npm and Node.js $1 or later"
}

run_stage() {
  case $1 in
    format) mvn -q -B -Dstyle.color=never spotless:check ;;
    shell) shellcheck --external-sources weft .ci/run scripts/*.sh packaging/*.sh ;;
    python)
      black --check --diff --quiet --line-length 120 scripts
      flake8 --max-line-length 120 scripts
      mypy --strict scripts/*.py
      ;;
    java | cluster | multi-host | operations | full-disk | rebuild) "scripts/test-$1.sh" ;;
    scenario-*) ./weft scenario run "scenarios/ci/${1#scenario-}.json" --report "$OUTPUT_DIRECTORY/$1.json" ;;
    interop | web) cd "$1" && PATH=$NODE_PREFIX/bin:$PATH npm test ;;
    *) cd "$1" && npm test ;;
  esac
}

stop_jobs() {
  jobs -p | xargs -r kill
  wait
  exit 130
}

# A stage that is interrupted leaves the clusters of its "cluster up" commands running.
remove_temporary_directory() {
  local state_file
  for state_file in "$TMPDIR"/*/launcher.json; do
    ./weft cluster down --dir "$(dirname "$state_file")" || true
  done
  rm -rf "$TMPDIR"
}

report_stage() {
  local stage=$1 log=$OUTPUT_DIRECTORY/$1.log reason result=passed start_seconds=$SECONDS
  reason=$(find_skip_reason "$stage")
  if [[ -n $reason ]]; then
    result=skipped
  else
    TMPDIR=$(mktemp -d -t weft-XXXXXX)
    export TMPDIR
    trap remove_temporary_directory EXIT
    # setsid gives the stage its own share of CPU time. timeout passes a signal on to all of the stage's processes.
    setsid timeout --verbose "$STAGE_TIMEOUT_SECONDS" bash -ec "run_stage $stage" >"$log" 2>&1 </dev/null &
    trap stop_jobs TERM
    wait $! || result=failed
  fi
  echo "$result $stage" >>"$OUTPUT_DIRECTORY/results"
  printf '%-8s%-32s%s\n' "$result" "$stage" "${reason:-$((SECONDS - start_seconds)) s}"
}

# Usage: run_stages MAX_PARALLEL_COUNT STAGE...
run_stages() {
  local stage
  for stage in "${@:2}"; do
    while (($(jobs -pr | wc -l) >= $1)); do
      wait -n || true
    done
    report_stage "$stage" &
  done
  wait
}

count_results() {
  grep -c "^$1 " "$OUTPUT_DIRECTORY/results" || true
}

# Sums the summary lines of JUnit, Node.js and unittest in the stages' logs.
print_test_counts() {
  cat /dev/null "$OUTPUT_DIRECTORY"/*.log | awk '
    /Tests run:.*Skipped: [0-9]+$/ { passed += $4 - $6 - $8 - $10; failed += $6 + $8; skipped += $10 }
    /^(#|ℹ) pass [0-9]+$/ { passed += $3 }
    /^(#|ℹ) (fail|cancelled) [0-9]+$/ { failed += $3 }
    /^(#|ℹ) skipped [0-9]+$/ { skipped += $3 }
    /^Ran [0-9]+ tests? in / { passed += $2 }
    /^FAILED \((failures|errors)=/ { split($0, parts, "="); passed -= parts[2]; failed += parts[2] }
    END { printf "tests: %d passed, %d failed, %d skipped\n", passed, failed, skipped }'
}

mapfile -t stages < <(list_stages)
for stage in "$@"; do
  if [[ " ${stages[*]} " != *" $stage "* ]]; then
    echo "weft: unknown stage '$stage', expected one of: ${stages[*]}" >&2
    exit 2
  fi
done
(($# == 0)) || stages=("$@")

if ((EUID == 0)); then
  scripts/install-packages.sh
  install_ntfy
  install_node
  if [[ -n $(find_node_problem "$MIN_NODE_VERSION") ]]; then
    echo "weft: ./weft test $(find_node_problem "$MIN_NODE_VERSION"); found Node.js $(node --version)" >&2
    exit 1
  fi
else
  echo "Without root, the Java tests that need a network namespace are skipped too."
fi
# Before any stage, because scenarios run the checker.
install_npm_packages &
WEFT_RELEASE=$(scripts/build.sh)
wait $!
# In a short scenario, the C2 compiler costs the runner more CPU time than it saves.
export WEFT_RELEASE OUTPUT_DIRECTORY NODE_PREFIX WEFT_JVM_OPTIONS=-XX:TieredStopAtLevel=1
export -f run_stage
rm -rf "$OUTPUT_DIRECTORY"
mkdir -p "$OUTPUT_DIRECTORY"

trap stop_jobs INT TERM
mapfile -t scenario_stages < <(printf '%s\n' "${stages[@]}" | grep '^scenario-')
mapfile -t other_stages < <(printf '%s\n' "${stages[@]}" | grep -v '^scenario-')
run_stages "$MAX_PARALLEL_STAGES" "${other_stages[@]}"
run_stages "$MAX_PARALLEL_SCENARIOS" "${scenario_stages[@]}"

while read -r result stage; do
  if [[ $result == failed ]]; then
    printf '\n==== %s ends with:\n' "$OUTPUT_DIRECTORY/$stage.log"
    tail -n 80 "$OUTPUT_DIRECTORY/$stage.log"
  fi
done <"$OUTPUT_DIRECTORY/results"
echo "stages: $(count_results passed) passed, $(count_results failed) failed, $(count_results skipped) skipped"
print_test_counts
(($(count_results passed) + $(count_results skipped) == ${#stages[@]}))
