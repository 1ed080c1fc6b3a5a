#!/usr/bin/env bash
# Runs a scenario with the runner of this checkout and the servers of each version in turn, and prints one line of JSON a
# run. A timeout or a violation is a result: the exit code is 1 only if the runner wrote no report. Needs root and jq.
#   RUN_COUNT              the runs of each version (default: 3)
#   PERF_STEP              the index of a step, not the last, whose cost to all servers perf counts
#   CONFINE_STEP           the index of another step, from which all servers share the cores CONFINE_CORES, such as 0,1
#   BYPASS_LINKS_IN_SETUP  if not empty, the links apply only after set-up, for a version whose joins time out over them
set -euo pipefail
scenario_file=${1-}
versions=()
while shift && (($# > 0)) && [[ $1 != -- ]]; do
  versions+=("$1")
done
if ((${#versions[@]} == 0)); then
  echo "usage: $0 SCENARIO_FILE CHECKOUT_OR_RELEASE... [-- RUN_OPTION...]" >&2
  exit 2
fi
if [[ -n ${BYPASS_LINKS_IN_SETUP-} ]] && ! jq --exit-status '.links[0]' "$scenario_file" >/dev/null; then
  echo "weft: BYPASS_LINKS_IN_SETUP is set, and $scenario_file has no 'links'" >&2
  exit 2
fi
root=$(dirname "$(readlink -f "$0")")/..
perf_step=${PERF_STEP--2}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
report_file=$work_directory/report.json counts_file=$work_directory/counts

# Copies the runner's progress to standard error. The bypass is a routing rule that precedes those of the link emulator.
follow_progress() {
  local line cluster_directory namespace perf_pid=
  while IFS= read -r line; do
    echo "$line" >&2
    case $line in
      'run directory '*) cluster_directory=${line#run directory }/cluster ;;
      *'] started '*)
        namespace=$(jq --raw-output .namespace "$cluster_directory/launcher.json")
        [[ -z ${BYPASS_LINKS_IN_SETUP-} ]] || ip -netns "$namespace" rule add preference 0 lookup local
        ;;
      *'] set-up took '*) [[ -z ${BYPASS_LINKS_IN_SETUP-} ]] || ip -netns "$namespace" rule delete preference 0 ;;
      *"] step ${CONFINE_STEP--1}: "*)
        jq '.servers[].pid | values' "$cluster_directory/cluster.json" |
          xargs -n 1 taskset --all-tasks --pid --cpu-list "${CONFINE_CORES:?}" >/dev/null
        ;;
      *"] step $perf_step: "*)
        perf stat -x, -o "$counts_file" -e task-clock,context-switches,raw_syscalls:sys_enter \
          -p "$(jq --raw-output '[.servers[].pid | values] | join(",")' "$cluster_directory/cluster.json")" &
        perf_pid=$!
        ;;
      *"] step $((perf_step + 1)): "*) kill -INT "$perf_pid" ;;
    esac
  done
  wait
}

print_figures() {
  jq --compact-output --arg version "$1" --arg step "$perf_step" --rawfile counts "$counts_file" '
    def list_p99: [.normal, .split, .split_first_seconds, .heal] | map(.p99);
    (.awaits[0] // {}) as $await
    | ([$await.server_seconds[]?] | sort) as $times
    | {$version} + ($await | del(.step, .server_seconds, .body_bytes, .server_peak_rss_mib)) + {
        seconds_by_percent_converged: (
          [10, 25, 50, 75, 90, 100] | map({(tostring): $times[(. * ($times | length) / 100 | ceil) - 1]}) | add),
        run_peak_rss_mib: .peak_rss_mib,
        confirm_p99_ms: (.confirm_latency_ms | list_p99),
        delivery_p99_ms: (.delivery_latency_ms | list_p99),
        setup_seconds,
        violations: (.violations | group_by(.check) | map({(.[0].check): length}) | add),
        step_latency_ms: .step_latency_ms[$step],
        step_counts: ($counts | split("\n") | map(split(",") | select(length > 2) | {(.[2]): (.[0] | tonumber?)}) | add)
      }
  ' "$report_file"
}

for _ in $(seq "${RUN_COUNT-3}"); do
  for version in "${versions[@]}"; do
    release=$(readlink -f "$version")
    [[ -d $release/lib ]] || release=$("$version/weft" build)
    rm -f "$report_file"
    : >"$counts_file"
    {
      WEFT_SERVER_RELEASE=$release "$root/weft" scenario run "$scenario_file" --no-checker --concurrent-fills \
        --report "$report_file" "${@:2}" || [[ -f $report_file ]]
    } | follow_progress
    print_figures "$version"
  done
done
