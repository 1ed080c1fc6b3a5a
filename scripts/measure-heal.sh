#!/usr/bin/env bash
# Runs a shortened heal scenario once, with the runner of this checkout and the servers of any checkout, and prints the
# figures of its first await as one line of JSON. Alternate two checkouts to compare versions. Needs root and jq.
# Only the fill rate, the waits and the timeout differ from the file. A timeout or a violation is a result: the exit code
# is 1 only if the runner wrote no report.
#   BYPASS_LINKS_IN_SETUP  if not empty, the scenario's links apply only after set-up. The baseline needs this: over a
#                          slow link its joins time out.
set -euo pipefail
if (($# < 5)); then
  echo "usage: $0 SERVER_CHECKOUT SCENARIO_FILE FILL_RATE MAX_WAIT_SECONDS TIMEOUT_SECONDS [RUN_OPTION...]" >&2
  exit 2
fi
server_checkout=$1 scenario_file=$2 fill_rate=$3 max_wait_seconds=$4 timeout_seconds=$5
root=$(dirname "$(readlink -f "$0")")/..
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# Copies the runner's progress to standard error. The bypass is a routing rule that precedes those of the link emulator.
follow_progress() {
  local line run_directory namespace
  while IFS= read -r line; do
    echo "$line" >&2
    [[ -n ${BYPASS_LINKS_IN_SETUP-} ]] || continue
    case $line in
      'run directory '*) run_directory=${line#run directory } ;;
      *'] started '*)
        namespace=$(jq --raw-output .namespace "$run_directory/cluster/launcher.json")
        ip -netns "$namespace" rule add preference 0 lookup local
        ;;
      *'] set-up took '*) ip -netns "$namespace" rule delete preference 0 ;;
    esac
  done
}

if [[ -n ${BYPASS_LINKS_IN_SETUP-} ]] && ! jq --exit-status '.links[0]' "$scenario_file" >/dev/null; then
  echo "weft: BYPASS_LINKS_IN_SETUP is set, and $scenario_file has no 'links'" >&2
  exit 2
fi
jq --argjson rate "$fill_rate" --argjson wait "$max_wait_seconds" --argjson timeout "$timeout_seconds" '
  (.steps[] | select(.do == "fill")).rate = $rate
  | (.steps[] | select(.do == "wait")).seconds |= ([., $wait] | min)
  | first(.steps[] | select(.do == "await_convergence")).timeout_s = $timeout
' "$scenario_file" >"$work_directory/scenario.json"

server_release=$("$server_checkout/weft" build)
{
  WEFT_SERVER_RELEASE=$server_release "$root/weft" scenario run "$work_directory/scenario.json" --no-checker \
    --concurrent-fills --report "$work_directory/report.json" "${@:6}" || [[ -f $work_directory/report.json ]]
} | follow_progress

# A server that did not converge has a time at or after the timeout.
jq --compact-output --argjson timeout "$timeout_seconds" '
  def list_p99: [.normal, .split, .split_first_seconds, .heal] | map(.p99);
  .awaits[0] as $await
  | ($await.server_seconds | map(.) | sort | map(if . < $timeout then . else null end)) as $times
  | ($await | del(.step, .server_seconds, .body_bytes, .server_peak_rss_mib)) + {
      converged_server_count: ($times | map(values) | length),
      seconds_by_percent_converged: (
        [10, 25, 50, 75, 90, 100] | map({(tostring): $times[(. * ($times | length) / 100 | ceil) - 1]}) | add),
      run_peak_rss_mib: .peak_rss_mib,
      confirm_p99_ms: (.confirm_latency_ms | list_p99),
      delivery_p99_ms: (.delivery_latency_ms | list_p99),
      setup_seconds,
      violations: (.violations | group_by(.check) | map({(.[0].check): length}) | add)
    }
' "$work_directory/report.json"
